"""A model's folder in shards with `model.safetensors.index.json` is taken for parts of one table.

With the tensor named, the error says that there is no such matrix. With none named, the error advises `--no-ids`,
and that joins two different tables' rows into one, with success.

Cause: `Source::open` and `list_folder` (admin/src/import/files.rs) ignore the index, and do not compare the names of
the tensors that they choose in each file.
Right: the named tensor is read from its shard, or an error says to name that file. Unlike tensors are never joined.
"""

import json

import numpy as np
from _rig import CONTROL, judge
from safetensors.numpy import save_file

import embank


def scene(folder):
    names = ["items.weight"] if CONTROL else ["users.weight", "items.weight"]
    files = {name: f"model-{at + 1:05}-of-{len(names):05}.safetensors" for at, name in enumerate(names)}
    for name, file in files.items():
        save_file({name: np.full((100, 4), name == "items.weight", np.float32)}, folder / file)
    (folder / "model.safetensors.index.json").write_text(json.dumps({"metadata": {}, "weight_map": files}))
    with embank.local() as client:
        try:
            client.import_table("items", str(folder), optimizer=embank.Sgd(0.1), ids=False)
        except (embank.Error, ValueError) as error:
            return not CONTROL, f"refused: {error}"
        rows = client.table_stats("items")[0]
    return rows == 100, f"the import made one table of {rows} rows from {names}"


judge(scene)
