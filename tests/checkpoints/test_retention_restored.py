"""Checkpoints and failovers bring back no removed row, and lose no count or age."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from harness import Cluster, wait_until

IDS = np.arange(3000)


def open_table(client, **retention):
    settings = {"dim": 2, "optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros()}
    return client.table("ads", **settings, retention=embank.Retention(**retention))


def update(table, ids):
    table.update(ids, np.ones((len(ids), 2), np.float32))
    table.flush()


@pytest.mark.parametrize("direct", [False, True])
def test_a_chain_of_checkpoints_holds_deletions_and_candidates(tmp_path, direct):
    url, flags = tmp_path / "saved", ["--checkpoint-root", tmp_path] if direct else []
    with (
        Cluster(tmp_path / "a", 2, 4, server_flags=flags) as cluster,
        embank.connect(cluster.address) as client,
    ):
        table = open_table(client, min_count=2)
        update(table, np.concatenate([IDS, IDS[:2000]]))
        first = client.checkpoint(url)
        table.delete([*range(100), 2999])
        client.checkpoint(url)
        update(table, [*range(10), *range(10), 2000])
        table.delete([5])
        last = client.checkpoint(url)
        assert last.bytes - first.bytes < first.bytes / 10, "only the changes were written"
        expected, counts = table.read(IDS)[0], table.stats(shards=True).shards
    assert (counts.rows, counts.candidates, counts.rows_deleted) == (1910, 998, 101)

    embank.verify_checkpoint(url)
    with (
        Cluster(tmp_path / "b", 2, 3, server_flags=flags) as cluster,
        embank.connect(cluster.address) as client,
    ):
        client.restore(url)
        table = client.table("ads")
        assert (table.info.retention, table.stats(shards=True).shards) == (embank.Retention(2), counts)
        np.testing.assert_array_equal(table.read(IDS)[0], expected)
        update(table, [5, 50, 2001, 2999])
        assert table.read([5, 50, 2001, 2999])[0][:, 0].tolist() == [0, 0, -1, 0]


def test_rows_keep_their_ages_through_a_failover_and_a_restore(tmp_path):
    with Cluster(tmp_path / "cluster", 3, 2) as cluster, embank.connect(cluster.address) as client:
        table = open_table(client, ttl=3600)
        update(table, IDS[:1000])
        for _ in range(12):
            update(table, IDS[1000:2000])
            time.sleep(1)
        cluster.holders(0)[0].kill()
        update(table, IDS[1000:2000])
        client.checkpoint(tmp_path / "saved")
        client.restore(tmp_path / "saved", overwrite=True)

        # Had the rows lost their ages, those of both kinds would now expire together.
        table = open_table(client, ttl=9)
        wait_until(lambda: table.stats(shards=True).shards.rows_expired >= 1000, "the old rows expire")
        assert (table.read(IDS[:2000])[0][:, 0] != 0).tolist() == [False] * 1000 + [True] * 1000

        wait_until(lambda: "1.0 k expired" in cluster.run("top", "--once", "--interval", 0.1), "top shows it")
        pages = [cluster.get(server, "/metrics")[1] for server in cluster.servers if server.running]
        lines = [
            line for page in pages for line in page.splitlines() if line.startswith("embank_rows_expired")
        ]
        assert sum(float(line.split()[-1]) for line in lines) >= 1000


def test_ages_outlive_a_chain_of_checkpoints_though_shards_differ_in_time_and_have_no_retention(tmp_path):
    old, fresh = [0], list(range(1, 16))
    with embank.local(shards=4) as client:
        # A shard's time begins with its first row, so the others fall behind, as in an outage.
        table = open_table(client)
        update(table, old)
        time.sleep(3)
        update(table, old)
        client.checkpoint(tmp_path)
        time.sleep(2)
        update(table, fresh + fresh)
        client.checkpoint(tmp_path)
    with embank.local(shards=1) as client:
        client.restore(tmp_path)
        table = open_table(client, max_rows=len(fresh))
        wait_until(lambda: table.stats(shards=True).shards.rows_evicted, "a row is evicted")
        assert np.flatnonzero(table.read(old + fresh)[0][:, 0]).tolist() == fresh


def test_rows_are_not_saved_as_idle_for_the_time_in_which_a_job_has_held_their_updates(tmp_path):
    """They would expire as soon as they were restored, under a `ttl` that is shorter than a lease."""

    def saved_time_ms(name):
        client.checkpoint(tmp_path / name)
        (manifest,) = (tmp_path / name).rglob("*.json")
        return int(re.search(r'"time_ms": *(\d+)', manifest.read_text())[1])

    def train(host):
        with embank.connect(client.address) as own:
            table = own.table("ads")
            with own.job("job", [table], host=host, hosts=2) as job:
                for _ in range(10):
                    job.step([(table, IDS, np.ones_like(table.lookup(IDS)))])
                    time.sleep(0.3)
                held = saved_time_ms("held") if host == 0 else None
                job.drain()
        return held

    with embank.local(shards=1) as client, ThreadPoolExecutor(2) as pool:
        with embank.connect(
            client.address
        ) as first:  # An open one's watermark is as old as its last heartbeat.
            update(open_table(first, ttl=3600), IDS)
        client.table("ads", staleness=embank.Staleness(slack=1, adaptive=False))
        held, _ = pool.map(train, range(2))
        assert saved_time_ms("drained") - held > 1000
