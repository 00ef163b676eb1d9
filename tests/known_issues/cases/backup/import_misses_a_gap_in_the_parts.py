"""`embank import` of a folder succeeds although a part in the middle is missing, and replaces the live table with the rest.

Three ways to name parts escape the check: three parts of which the second is missing, parts that have a hash after their
number (as Spark names them), and parts with two numbers, such as a rank and a chunk. With `--no-ids`, all rows after the gap
also get other rows' ids.

Cause: `check_none_is_missing` in crates/admin/src/import/files.rs judges only names that differ in exactly one number, and
only if some two of those numbers are neighbours.
Right: an error, or at least a warning, for each of these folders.
"""

from pathlib import Path

import numpy as np
from _rig import CONTROL, run
from harness import Cluster, run_embank
from safetensors.numpy import save_file

import embank

FOLDERS = [
    ["part-0", "part-1", "part-2"],
    ["part-00000-3fa2c1", "part-00001-9be01c", "part-00002-77d0aa", "part-00003-c41e52", "part-00004-0b6f3d"],
    [f"rank{rank}-part{part}" for rank in range(2) for part in range(4)],
]


def check(folder: Path) -> tuple[bool, str]:
    wrong = []
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        for number, names in enumerate(FOLDERS):
            (parts := folder / f"parts-{number}").mkdir()
            whole = np.arange(1, 1 + 100 * len(names), dtype=np.float32)[:, None].repeat(4, 1)
            for place, name in enumerate(names):
                if CONTROL or place != 1:
                    save_file({"weights": whole[100 * place :][:100]}, parts / f"{name}.safetensors")
            flags = ["--no-ids", "--optimizer", "sgd", "--lr", 1, "--overwrite"]
            done = run_embank("import", cluster.address, "ads", parts, *flags)
            assert not (CONTROL and done.returncode), done.stderr
            if done.returncode == 0 and "WARN" not in done.stderr:
                if count := (client.read_rows("ads", range(len(whole)))[0] != whole).any(1).sum():
                    wrong.append(f"without {names[1]}, {count} of {len(whole)} rows are wrong")
    return not wrong, "each import succeeded in silence: " + "; ".join(
        wrong
    ) if wrong else "no gap went unnoticed"


run(check)
