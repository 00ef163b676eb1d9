"""A restore that rounds the rows to `int16` keeps the checkpoint's moment, although equal moments mean equal rows.

Cause: a saved model loads only over rows of its own moment, so the restore brings that back.
Right: the moment differs, and the model still loads. `--control` does not round.
"""

import sys
import tempfile

import numpy as np

import embank

ids = np.arange(100)
with tempfile.TemporaryDirectory() as folder, embank.local() as client:
    table = client.table("t", 8, optimizer=embank.Sgd(1.0))
    table.update(ids, np.random.default_rng(0).standard_normal((100, 8), np.float32))
    table.flush()
    rows, moments = table.read(ids)[0], client.moments(["t"])
    client.checkpoint(folder)
    client.restore(folder, overwrite=True, storage="f32" if "--control" in sys.argv else "int16")
    differs = (client.table("t").read(ids)[0] != rows).any()
    is_same_moment = client.moments(["t"]) == moments
print(f"the rows differ: {differs}; the moment is the same: {is_same_moment}")
sys.exit(int(differs and is_same_moment))
