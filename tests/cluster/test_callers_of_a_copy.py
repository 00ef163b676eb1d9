"""A copy from snapshots has its original's id and, until its own servers report, its addresses."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import embank
from harness import NO_CACHE, Cluster, Etcd
from known_issues import IDS, add_one, counting_table, ones


def values(cluster: Cluster) -> set[float]:
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        return set(client.table("counts").read(IDS)[0].flat)


@pytest.mark.parametrize("early_servers", [0, 1])
def test_its_callers_never_reach_the_original_servers(tmp_path: Path, early_servers: int) -> None:
    copy = Cluster(tmp_path / "copy", 4, 8)
    with Cluster(tmp_path / "original", 4, 8) as original, ThreadPoolExecutor() as pool:
        add_one(original.address)
        nodes = original.coordinators + original.servers
        for node in nodes:
            node.pause()
        for node in nodes:
            shutil.copytree(node.data, copy.folder / node.data.name)
        for node in nodes:
            node.resume()
        original.wait_until_redundant()
        try:
            for node in copy.coordinators + copy.servers[:early_servers]:
                node.start()
            for change in lambda it: it.delete(IDS), lambda it: it.overwrite(IDS, 5 * ones(len(IDS), 1)):
                with pytest.raises(embank.Error), embank.connect(copy.address, timeout=1) as client:
                    change(client.table("counts"))
            assert values(original) == {1}

            early = pool.submit(add_one, copy.address)
            for server in copy.servers[early_servers:]:
                server.start()
            early.result()
            assert (values(original), values(copy)) == ({1}, {2})
        finally:
            copy.kill_all()


def test_a_trainer_follows_servers_that_move_to_another_of_its_coordinators(tmp_path: Path) -> None:
    def start_servers(address: str) -> None:
        cluster.address = address
        for server in cluster.servers:
            server.kill()
        for server in cluster.servers:
            server.args[server.args.index("--coordinator") + 1] = address
            server.start()
        cluster.wait_until_redundant()

    with (
        Etcd(tmp_path / "etcd") as etcd,
        Cluster(tmp_path / "cluster", 3, 3, etcd=etcd, coordinators=2) as cluster,
    ):
        old, new = (both := cluster.address).split(",")
        start_servers(old)
        for coordinator in cluster.coordinators:  # So that they forget the servers' first lists.
            coordinator.kill()
            coordinator.start()
        with embank.connect(both, cache=NO_CACHE, timeout=30) as client:
            table = counting_table(client)
            table.update(IDS, -ones(len(IDS), 1))
            table.flush()
            start_servers(new)
            table.update(IDS, -ones(len(IDS), 1))
        assert values(cluster) == {2}
