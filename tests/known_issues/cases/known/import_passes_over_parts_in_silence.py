"""An import of a folder reports success with half of its rows, if parts lie in a subfolder or end in `.SAFETENSORS`.

Symptom: the command exits with status 0 and names no file that it left out. The missing rows read as new ones. One
sentence of the guide says that such files are not read. The control has all parts side by side, with the usual ending.

Cause: crates/admin/src/import/files.rs lists one level of the folder, and drops all names without `ENDING`.

Right: the import takes those parts too, or refuses, or at least names what it has left out.
"""

import json

from _rig import *


def write_part(path, ids):
    ids, weights = np.asarray(ids, np.int64), np.ones((len(ids), 4), np.float32)
    header = {
        "ids": {"dtype": "I64", "shape": ids.shape, "data_offsets": [0, ids.nbytes]},
        "weights": {
            "dtype": "F32",
            "shape": weights.shape,
            "data_offsets": [ids.nbytes, ids.nbytes + weights.nbytes],
        },
    }
    text = json.dumps(header).encode().ljust(256)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(len(text).to_bytes(8, "little") + text + ids.tobytes() + weights.tobytes())


def check(folder):
    silent = []
    with Cluster(folder / "cluster", 1, 1) as cluster, embank.connect(cluster.address) as client:
        for name, second in ("nested", "host-b/part-1.safetensors"), ("upper", "part-1.SAFETENSORS"):
            write_part(folder / name / "part-0.safetensors", range(100))
            write_part(folder / name / ("part-1.safetensors" if CONTROL else second), range(100, 200))
            done = run_embank(
                "import", cluster.address, name, folder / name, "--optimizer", "sgd", "--lr", 0.1
            )
            assert not (CONTROL and done.returncode), done.stderr
            is_named = second.split("/")[0] in done.stdout + done.stderr
            if not done.returncode and not is_named and (rows := client.table_stats(name)[0]) != 200:
                silent.append(f"{rows} of 200 rows with {second}")
    return not silent, f"imports that succeeded with a part missing and unnamed: {silent}"


run(check)
