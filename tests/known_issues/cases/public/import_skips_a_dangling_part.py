"""An import of a folder succeeds without a first or last part that is a link whose target is gone.

Caches of models, DVC and git-annex keep folders of links, and a partial fetch or copy leaves some dangling.

Cause: `Folder::list` (checkpoint/src/location/folder.rs) takes a link's `NotFound` for a file just removed.
Right: an error that names the part.
"""

import numpy as np
from _rig import CONTROL, judge
from safetensors.numpy import save_file

import embank


def scene(folder):
    for name in "blobs", "items":
        (folder / name).mkdir()
    for part in range(4):
        (folder / f"items/part-{part}.safetensors").symlink_to(f"../blobs/{part}")
        if CONTROL or part in (1, 2):
            save_file(
                {"ids": np.arange(100) + 100 * part, "weights": np.ones((100, 4), np.float32)},
                folder / f"blobs/{part}",
            )
    with embank.local() as client:
        try:
            client.import_table("items", str(folder / "items"), optimizer=embank.Sgd(0.1))
        except (embank.Error, ValueError) as error:
            return not CONTROL, f"refused: {error}"
        rows = client.table_stats("items")[0]
    return rows == 400, f"the import of four parts succeeded with {rows} of 400 rows"


judge(scene)
