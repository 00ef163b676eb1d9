"""Open bugs in the client, its cache and its jobs."""

import warnings
from pathlib import Path

import numpy as np

import embank
from harness import Cluster
from harness.process import PATIENCE_S
from known_issues import (
    IDS,
    begin,
    counting_table,
    ends_within,
    expect,
    in_own_process,
    known_issue,
    ones,
    within,
)

MIB = 1 << 20


@known_issue("A job that waits for a missing host can block other jobs")
@in_own_process()
def test_a_job_steps_beside_one_whose_large_round_stays_open(tmp_path: Path) -> None:
    shards, dim = 4, 64
    with Cluster(tmp_path, servers=1, shards=shards, server_flags=["--memory", "700MiB"]) as cluster:

        def join(name: str, host: int) -> embank.Table:
            client = embank.connect(cluster.address, timeout=PATIENCE_S)
            table = counting_table(client, name, dim, staleness=embank.Staleness(slack=0, write_bound=2))
            client.job(name, [table], host=host, hosts=2)
            return table

        healthy, stalled = [join("healthy", host) for host in range(2)], join("stalled", 0)

        def step() -> None:
            for table in healthy:
                table.job.step([(table, IDS, ones(len(IDS), dim))])

        for _ in range(5):
            step()
        rows = 55_000 * shards  # Within one host's share of a round.
        stalled.job.step([(stalled, np.arange(rows), ones(rows, dim))])
        expect(not within(40, lambda: not ends_within(5, begin(step))), "the healthy job waits")


@known_issue("Under `int8` a row with one dominant column errs by several percent")
def test_an_int8_lookup_is_within_about_a_hundredth_of_any_row(cluster: Cluster, name: str) -> None:
    rows = np.full((len(IDS), 64), 0.004, np.float32)
    rows[:, 0] = 1
    with embank.connect(cluster.address) as client:
        counting_table(client, name, 64).overwrite(IDS, rows)
    with embank.connect(cluster.address, cache=embank.CacheConfig(wire="int8")) as client:
        error = np.linalg.norm(client.table(name).lookup(IDS) - rows) / np.linalg.norm(rows)
    expect(error < 0.02, f"it errs by {error:.1%}")


@known_issue("An oversized step of a free-running host brings no warning")
def test_a_free_running_host_is_warned_of_a_step_beyond_its_share(cluster: Cluster, name: str) -> None:
    rows = 20_000  # 1.3 MB for each shard, where one of 64 hosts has 512 KiB.
    with (
        embank.connect(cluster.address, cache=embank.CacheConfig(wire="f32")) as client,
        warnings.catch_warnings(record=True) as caught,
    ):
        warnings.simplefilter("always")
        table = counting_table(client, name, 64)
        with client.job(name, [table], host=0, hosts=64, synchronous=False) as job:
            job.step([(table, np.arange(rows), ones(rows, 64))])
            job.drain()
    expect(any(issubclass(it.category, embank.StalenessWarning) for it in caught), "there was no warning")
