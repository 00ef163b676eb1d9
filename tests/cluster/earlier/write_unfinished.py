"""Writes the fixture of test_earlier_restores.py. Run it with the Python of commit 0b440a62:

    PYTHONPATH=path/to/release/tests path/to/release/.venv/bin/python write_unfinished.py ARCHIVE.tar.xz

That release restored in place. The archive has a killed cluster, a checkpoint in which each table has `ROWS`
rows of 1, and an export of `heir` from before its last step. The cluster's tables are:

    heir      Rolled back, and then trained to 2.
    closed    Trained to 2. Its roll-back was killed after it had removed those rows.
    new       Closed by the killed restore that was to make it.
    imported  Trained to 2, with the hidden twin of an unfinished import.
"""

import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, embank_command
from harness.faulty_s3 import FaultyS3

ROWS, URL = 200, "s3://models/saved"


def add_one(client: embank.Client, name: str) -> None:
    table = client.table(name, 2, optimizer=embank.Sgd(1.0), init=embank.Zeros())
    table.update(range(ROWS), np.full((ROWS, 2), -1, np.float32))
    table.flush()


def kill_a_restore(cluster: Cluster, s3: FaultyS3, name: str) -> None:
    def fault(_method: str, key: str, _stage: str) -> None:
        if key.endswith(".rows") and f"{name} (closed" in cluster.run("tables list"):
            restore.kill()

    s3.fault, flags = fault, [f"--table=closed={name}", "--overwrite"]
    restore = subprocess.Popen([*embank_command(), "restore", cluster.address, URL, *flags])
    assert restore.wait() < 0


def write(folder: Path, s3: FaultyS3) -> None:
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        for name in "heir", "closed", "imported":
            add_one(client, name)
        for url in URL, folder / "saved":
            client.checkpoint(url)
        for name in "heir", "closed", "imported":
            add_one(client, name)
        client.restore(URL, tables=["heir"], overwrite=True)
        client.export("heir", folder / "served")
        add_one(client, "heir")
        for name in "closed", "new":
            kill_a_restore(cluster, s3, name)
        importing = client.begin_import([client.table("imported").info], overwrite=True)
        importing.add("imported", np.full((ROWS, 2), 9, np.float32), ids=range(ROWS))
        importing.flush()
        print(cluster.run("tables list"))
        cluster.kill_all()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, tarfile.open(sys.argv[1], "w:xz") as archive:
        os.environ.update((s3 := FaultyS3()).env)
        write(Path(folder), s3)
        for path in [*Path(folder).glob("cluster/*.log"), *Path(folder).rglob("room")]:
            path.unlink()
        archive.add(folder, ".")
