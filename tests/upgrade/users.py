"""What users do with a cluster, under either release. In the test's folder, run: users.py FUNCTION ADDRESS"""

import shutil
import sys
from pathlib import Path

import numpy as np

import embank
from cluster.earlier import write

HERE = Path.cwd()
COUNTED = np.arange(256)


def fill(client: embank.Client) -> None:
    write.use_everything(client, HERE, HERE / "scratch")
    client.table("counted", 2, optimizer=embank.Sgd(1.0), init=embank.Zeros())


def count(client: embank.Client) -> None:
    """Prints a line for each acknowledged update, until it is killed."""
    table = client.table("counted")
    while True:
        table.update(COUNTED, -np.ones((len(COUNTED), 2), np.float32))
        table.flush()
        print(flush=True)


def read(client: embank.Client) -> write.Arrays:
    """It changes nothing."""
    seen = {}
    for table in (client.table(it.name) for it in client.tables() if it.name != "counted"):
        ids = np.array_split(np.arange(write.COLD_ROWS), 40)
        values, versions = zip(*map(table.read, ids), strict=True)
        counts = table.stats(shards=True).shards
        seen[f"{table.name}.values"] = np.concatenate(values)
        seen[f"{table.name}.versions"] = np.concatenate(versions)
        seen[f"{table.name}.counts"] = np.array([getattr(counts, it) for it in write.COUNTS])
    return seen


def step(client: embank.Client) -> write.Arrays:
    """The rows after one more step show their optimizers' state."""
    seen = write.observe_tables(client)
    return {key: seen[key] for key in seen if key.endswith(".stepped") and key != "counted.stepped"}


def expect(client: embank.Client) -> None:
    """Notes what this release makes of its own data. It trains only on a restored copy of the cluster."""
    np.savez("rows", **read(client))
    np.savez("versions", **write.observe_versions(HERE / "versions"))
    for dtype in write.DTYPES:
        np.savez(dtype, **write.observe_export(HERE / "exports" / dtype))
    client.checkpoint(HERE / "last-checkpoint")
    with write.cluster_until_killed(HERE / "scratch/twin") as twin:
        twin.restore(shutil.copytree("last-checkpoint", HERE / "scratch/checkpoint"))
        np.savez("restored", **read(twin))
        np.savez("stepped", **step(twin))
        np.savez("saves", **write.observe_saves(twin, shutil.copytree("saves", HERE / "scratch/saves")))


if __name__ == "__main__":
    with write.connect(sys.argv[2]) as client:
        globals()[sys.argv[1]](client)
