"""When a server writes its changed rows to extents."""

from pathlib import Path

import numpy as np
import pytest

import embank
from harness import Cluster, run_embank, wait_until

UNCACHED = embank.CacheConfig(bytes=0, wire="f32")


def count_up(cluster: Cluster, rows: int, dim: int, times: int) -> np.ndarray:
    with embank.connect(cluster.address, cache=UNCACHED) as client:
        table = client.table("t", dim, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        for _ in range(times):
            table.update(np.arange(rows), np.full((rows, dim), -1, np.float32))
            table.flush()
        return table.read(np.arange(rows))[0]


def mib_in(cluster: Cluster, pattern: str) -> float:
    return sum(it.stat().st_size for it in cluster.servers[0].data.glob(f"shard-0/{pattern}")) / 2**20


def test_the_log_grows_to_its_share_of_the_rows_and_a_planned_stop_flushes_it(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1, server_flags=["--log-share", 10]) as cluster:
        count_up(cluster, rows=8192, dim=1024, times=5)
        assert mib_in(cluster, "log-*") > 160 and mib_in(cluster, "extent-*") == 0
        assert cluster.servers[0].stop() == 0
        assert mib_in(cluster, "extent-*") > 32 and mib_in(cluster, "log-*") < 64
        cluster.servers[0].start()
        assert (count_up(cluster, rows=8192, dim=1024, times=0) == 5).all()


def test_a_log_that_is_short_but_slow_to_replay_is_flushed(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1, server_flags=["--max-replay", 1]) as cluster:
        count_up(cluster, rows=100_000, dim=1, times=32)
        assert mib_in(cluster, "log-*") < 100
        wait_until(lambda: mib_in(cluster, "extent-*"), "a flush")


@pytest.mark.parametrize("flag", ["--log-share=0", "--log-share=nan", "--log-share=1e9", "--max-replay=0"])
def test_absurd_lengths_are_refused(tmp_path: Path, flag: str) -> None:
    done = run_embank("up", "--data", tmp_path, flag)
    assert done.returncode != 0 and flag.partition("=")[0] in done.stderr
