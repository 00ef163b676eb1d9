"""What a salvage has written before it was cut short is not taken for a whole table."""

import numpy as np

import embank
from harness import Cluster, run_embank

SGD = ["--optimizer", "sgd", "--lr", 1]
ROWS = 10_000
STEM = "rows-00000-of-00001-00000-00000000"


def test_the_folder_of_a_salvage_that_failed_between_two_files_is_not_imported(tmp_path):
    with Cluster(tmp_path / "old", 1, 1) as cluster:
        with embank.connect(cluster.address, timeout=60) as client:
            client.import_table("t", np.ones((ROWS, 1024), np.float32), optimizer=embank.Sgd(1.0))
        cluster.servers[0].stop()
        orphan = (cluster.servers[0].data / "shard-0").rename(tmp_path / "orphan-0")
    obstacle = tmp_path / "part" / "t" / f"{STEM}-0001.safetensors"
    obstacle.mkdir(parents=True)
    assert run_embank("salvage", orphan, tmp_path / "part").returncode != 0
    obstacle.rmdir()
    assert obstacle.with_name(f"{STEM}-0000.safetensors").exists()
    assert run_embank("salvage", orphan, tmp_path / "whole").returncode == 0

    with Cluster(tmp_path / "new", 1, 1) as cluster:
        done = run_embank("import", cluster.address, "t", obstacle.parent, *SGD)
        assert done.returncode != 0 and "salvage that has not finished" in done.stderr, done.stdout
        cluster.run("import", "t", tmp_path / "whole" / "t", *SGD)
        with embank.connect(cluster.address, timeout=60) as client:
            assert client.table_stats("t")[0] == ROWS
