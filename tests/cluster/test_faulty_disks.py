"""Disks that have not failed altogether: one cannot read a file, and one is slow."""

from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Load, wait_until
from harness.disk import FaultyDisk
from harness.process import PATIENCE_S


@pytest.mark.parametrize("kind", ["log-*", "extent-*", "manifest"])
def test_a_file_that_cannot_be_read_at_a_restart_is_replaced_from_the_other_server(
    tmp_path: Path, kind: str
) -> None:
    ids, ones = np.arange(10_000), np.ones((10_000, 256), np.float32)
    cluster = Cluster(tmp_path, servers=2, shards=1)
    faulty, sound = cluster.servers
    disk, folder, updates = FaultyDisk(faulty), faulty.data / "shard-0", 0
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = client.table("t", dim=256, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        while not (folder / "manifest").exists():
            table.update(ids, -ones)
            table.flush()
            updates += 1
        cluster.kill_all()
        file = min(folder.glob(kind))
        inode = file.stat().st_ino
        disk.lose_sectors_of(file)
        for node in [node.spawn() for node in cluster.coordinators + cluster.servers]:
            node.wait_until_ready()

        def is_replaced() -> bool:
            assert faulty.running, "the server gave up"
            try:
                return file.stat().st_ino != inode
            except FileNotFoundError:
                return True

        wait_until(is_replaced, "the unreadable file has gone")
        cluster.wait_until_redundant()

        # Only the repaired disk is left to give the rows back.
        cluster.kill_all()
        sound.destroy()
        cluster.new_server()
        cluster.servers.remove(sound)
        for node in [node.spawn() for node in cluster.coordinators + cluster.servers]:
            node.wait_until_ready()
        dead = wait_until(
            lambda: [it for it in cluster.status()["servers"] if it["state"] == "dead"], "a death"
        )
        cluster.run("forget", dead[0]["id"])
        values, versions = table.read(ids)
        assert (values == updates).all() and (versions == updates).all()


def test_a_slow_disk_is_named_in_the_status_and_relieved_of_its_shards(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = Cluster(tmp_path, servers=4, shards=8)
    slow = cluster.servers[0]
    disk = FaultyDisk(slow)
    with (
        cluster,
        Load(cluster.address) as load,
        embank.connect(cluster.address, timeout=PATIENCE_S) as client,
    ):
        # The advice stands for about 14 s, and the disk is tried again after 30. On a busy machine
        # a command can take that long to start.
        monkeypatch.setattr(cluster, "status", client.status)
        disk.slow_down()
        advice = f"Server {cluster.id_of(slow)} has a slow disk"
        wait_until(lambda: advice in str(cluster.status()["warnings"]), "the status names the server")

        def is_emptied() -> bool:
            status = cluster.status()
            assert all(shard["state"] not in ("degraded", "lost") for shard in status["shards"])
            return bool((cluster.describe(slow, status) or {})["replicas"] == 0)

        wait_until(is_emptied, "its shards have moved")
        cluster.wait_until_redundant(without=[slow])
        load.advance()
        assert slow.running and is_emptied()
        assert "much slower than its peers" in cluster.coordinators[0].log.read_text()
