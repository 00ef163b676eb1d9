"""A copy from snapshots has its original's id and, until its own servers report, its addresses."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import embank
from harness import NO_CACHE, Cluster
from known_issues import IDS, add_one, ones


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
