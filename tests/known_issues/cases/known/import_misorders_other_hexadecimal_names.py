"""Parts without ids whose names count in hexadecimal, as `rows-0x000a0000` does, are imported in the wrong order.

Cause: only a whole word of fixed width is read as a hexadecimal number. Other names are sorted by their runs of digits.
Right: the rows get their ids, or the import is refused. `--control` counts in decimal.
"""

import sys
import tempfile

import numpy as np
from safetensors.numpy import save_file

import embank

ids = np.arange(11 * 65536)
with tempfile.TemporaryDirectory() as folder, embank.local() as client:
    for part in np.split(ids, 11):
        name = f"{part[0]:08}" if "--control" in sys.argv else f"0x{part[0]:08x}"
        save_file({"weights": part.astype(np.float32)[:, None]}, f"{folder}/rows-{name}.safetensors")
    try:
        client.import_table("t", folder, ids=False, optimizer=embank.Sgd(0.1))
    except (embank.Error, ValueError) as error:
        print("refused:", error)
        sys.exit(0)
    wrong = int((client.table("t").read(ids)[0][:, 0] != ids).sum())
print(wrong, "rows are under another id")
sys.exit(int(wrong > 0))
