"""Where copies go on servers of unequal size, and what the status says about too many servers."""

from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, wait_until


def test_a_small_server_gives_its_copies_to_a_large_one_that_joins(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=4, server_flags=["--memory", "16GiB"])
    (small := cluster.servers[0]).args[-1] = "256MiB"
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = client.table("ads", 4)
        table.overwrite(range(100), rows := np.arange(400, dtype=np.float32).reshape(100, 4))
        assert cluster.describe(small)["replicas"] == 4
        cluster.new_server().start()
        wait_until(lambda: cluster.describe(small)["replicas"] == 0, "the small server has no copy")
        assert (table.read(range(100))[0] == rows).all()


def test_the_status_warns_of_more_servers_than_shards(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=3) as cluster:
        assert "only 3 shards" not in cluster.run("status")
        cluster.new_server().start()
        wait_until(lambda: "4 servers and only 3 shards" in cluster.run("status"), "the status warns")
