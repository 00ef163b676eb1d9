"""An import takes a safetensors file that is longer than its header says, and gives ids other rows' values in silence.

A download that was resumed from too early an offset leaves such a file. The format forbids bytes that no tensor
owns, and the safetensors library refuses the file. With `overwrite` the shifted rows replace a live table.

Cause: `Tensors::parse` (checkpoint/src/safetensors.rs) checks only that no tensor runs past the end.
Right: an error that calls the file damaged.
"""

import numpy as np
from _rig import CONTROL, judge
from safetensors.numpy import save

import embank


def scene(folder):
    ids, weights = (
        np.arange(10_000) * 7,
        np.random.default_rng(0).normal(size=(10_000, 16)).astype(np.float32),
    )
    whole, file = save({"ids": ids, "weights": weights}), folder / "items.safetensors"
    file.write_bytes(whole if CONTROL else whole[: 3 << 16] + whole[2 << 16 :])
    with embank.local() as client:
        try:
            client.import_table("items", str(file), optimizer=embank.Sgd(0.1))
        except (embank.Error, ValueError) as error:
            return not CONTROL, f"refused: {error}"
        wrong = int((client.read_rows("items", ids)[0] != weights).any(1).sum())
    return not wrong, f"the import succeeded, and {wrong} of 10000 rows are wrong"


judge(scene)
