"""Files that rot on both holders of an idle shard are written anew before a restart needs them."""

from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, wait_until


def flip_a_byte(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(1000)
        byte = file.read(1)[0]
        file.seek(1000)
        file.write(bytes([byte ^ 1]))


def wait_until_gone(files: list[Path]) -> None:
    wait_until(lambda: not any(map(Path.exists, files)), "the damaged files have gone")


def test_a_damaged_log_and_then_a_damaged_extent_are_replaced_on_both_servers(tmp_path: Path) -> None:
    ids, values = np.arange(1000), np.random.default_rng(0).random((1000, 8), np.float32)
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=["--scrub-period", 1])
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = client.table("t", dim=8, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        table.update(ids, -values)
        table.flush()
        for kind in "log", "extent":
            files = [min(server.data.glob(f"shard-*/{kind}-*")) for server in cluster.servers]
            for path in files:
                flip_a_byte(path)
            wait_until_gone(files)
        assert all("a file is damaged" in server.log.read_text() for server in cluster.servers)

        cluster.kill_all()
        cluster.start_all()
        np.testing.assert_array_equal(table.read(ids)[0], values)
