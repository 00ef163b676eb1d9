"""A disk with no block left refuses new folders, files and names too. Its server waits for room."""

from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, wait_until
from harness.disk import FaultyDisk

IDS = np.arange(100)


def add_one(address: str) -> float:
    with embank.connect(address, cache=NO_CACHE) as client:
        table = client.table("ads", dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        table.update(IDS, np.full((len(IDS), 1), -1, np.float32))
        table.flush()
        return float(table.read(IDS)[0].mean())


@pytest.mark.parametrize(
    "name", ["/shard-0", "/shard-0/log-", "/retired-0"], ids=lambda it: it.split("/")[-1]
)
def test_a_server_waits_for_room_for_a_new_name(tmp_path: Path, name: str) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        add_one(cluster.address)
        full, dead = cluster.new_server(), cluster.servers[0]
        disk = FaultyDisk(full)
        disk.refuse_new_names(name)
        dead.kill()
        full_id = cluster.id_of(full.start())
        if name == "/retired-0":
            cluster.wait_until_redundant(without=[dead])
            cluster.id_of(dead.start())
            cluster.run("drain", full_id)
        wait_until(disk.has_refused, "the server has found no room")
        disk.make_room()
        if name == "/retired-0":
            wait_until(lambda: not (full.data / "shard-0").exists() or not full.running, "its copy is gone")
        assert add_one(cluster.address) == 2
        assert full.running


def test_a_server_does_not_wait_for_a_file_that_it_can_do_without(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1)
    disk = FaultyDisk(cluster.servers[0])
    disk.refuse_new_names("/shard-0/unsynced")
    with cluster:
        assert add_one(cluster.address) == 1
        assert disk.has_refused()
