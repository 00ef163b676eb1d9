"""An import gives rows wrong ids, unreported, though the ranges in its parts' names leave a gap.

Cause: `has_unsound_ranges` looks for the range after the same count of numbers in every name. A hash before
it has more runs of digits in some names than in others. With `--empty` there is no hash, but two empty last
parts, whose equal starts turn the check off. With `--twice` two ranks have written the same range, which does
so too.
Right: the import is refused, or each row has the id that its part names. `--control` leaves all three out.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

import embank

ranges, hashes = [(0, 1000), (1000, 2100), (3070, 4000)], [""] * 5
if "--control" in sys.argv:
    pass
elif "--empty" in sys.argv:
    ranges += [(4000, 4000)] * 2
elif "--twice" in sys.argv:
    ranges = [(0, 1000), (1000, 2000), (1000, 2000), (2000, 3000)]
else:
    hashes = ["-3fa85f64", "-9c1e7b2d", "-e41907ac"]

with tempfile.TemporaryDirectory() as scratch, embank.local() as client:
    for rank, (first, end) in enumerate(ranges):
        name = f"rank{rank}{hashes[rank]}-rows-{first}-{end}.safetensors"
        save_file({"weights": np.arange(first, end, dtype="f")[:, None]}, Path(scratch, name))
    try:
        client.import_table("ads", scratch, ids=False, optimizer=embank.Sgd(0.1))
    except ValueError as error:
        print("refused:", error)
        sys.exit("rename them" not in str(error))
    ids = np.concatenate([np.arange(*it) for it in ranges])
    wrong = int((client.table("ads").read(ids)[0][:, 0] != ids).sum())
print(f"imported, and {wrong} of {len(ids)} rows are not at the ids that their parts name")
sys.exit(wrong > 0)
