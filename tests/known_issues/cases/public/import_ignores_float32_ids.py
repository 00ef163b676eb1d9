"""An import numbers the rows from 0, in silence, beside ids that `torch.Tensor(list)` has made float32.

The same ids as float64 or as integers make it ask for `--ids` or `--no-ids`.

Cause: `may_be_ids` in `find_ids` (admin/src/import/weights_file.rs) leaves F32 out.
Right: it demands a choice, at least if the values are distinct whole numbers.
"""

import torch
from _rig import CONTROL, judge
from safetensors.torch import save_file

import embank


def scene(folder):
    ids, weights, file = list(range(5000, 5700, 7)), torch.randn(100, 4), folder / "items.safetensors"
    save_file({"item_ids": torch.tensor(ids) if CONTROL else torch.Tensor(ids), "weights": weights}, file)
    with embank.local() as client:
        try:
            client.import_table("items", str(file), optimizer=embank.Sgd(0.1))
        except (embank.Error, ValueError) as error:
            return "item_ids" in str(error), f"refused: {error}"
        wrong = int((client.read_rows("items", ids)[0] != weights.numpy()).any(1).sum())
    return not wrong, f"the import succeeded, and {wrong} of 100 ids lack their rows"


judge(scene)
