"""Whole sets of parts named like `rows-0-1000-of-4000` are refused, with ids or without.

Cause: `find_gap` takes any number after `of` for the count of parts, though here it is that of the rows.
Right: the places of the rows prove the order. With `--control` the names lack the total.
"""

import sys
import tempfile

import numpy as np
from safetensors.numpy import save_file

import embank

NAMES = [[f"rows-{at}-{at + 1000}-of-4000" for at in range(0, 4000, 1000)]]
if "--control" in sys.argv:
    NAMES = [[f"rows-{at}-{at + 1000}" for at in range(0, 4000, 1000)]]
failed = False
with embank.local() as client:
    for names in NAMES:
        ids = np.arange(1000 * len(names))
        values = ids.astype("f")[:, None]
        for has_ids in (False, True):
            with tempfile.TemporaryDirectory() as folder:
                for name, rows in zip(names, np.split(ids, len(names)), strict=True):
                    tensors = {"weights": values[rows]} | ({"ids": rows} if has_ids else {})
                    save_file(tensors, f"{folder}/{name}.safetensors")
                how = {} if has_ids else {"ids": False}
                try:
                    client.import_table("ads", folder, optimizer=embank.Sgd(0.1), overwrite=True, **how)
                    failed |= bool((client.table("ads").read(ids)[0] != values).any())
                except ValueError as error:
                    failed = True
                    print(f"{names[0]}, {has_ids=}: {error}")
sys.exit(int(failed))
