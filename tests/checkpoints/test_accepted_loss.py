"""A checkpoint does not pass off an accepted loss as whole, nor does a prune take the last one before it."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from trained import IDS, contents, open_table, train

import embank
import embank.torch
from harness import NO_CACHE, Cluster, run_embank, wait_until


@pytest.fixture
def url(tmp_path: Path) -> Path:
    return tmp_path / "saved"


@pytest.fixture
def cluster(tmp_path: Path, url: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path / "cluster", 2, 1, server_flags=["--checkpoint-root", str(url)]) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            train(client, 1, IDS[:100])
            client.checkpoint(url)
        yield cluster


def lose_the_shard(cluster: Cluster) -> None:
    for server in cluster.servers:
        server.pause()
    for server in cluster.servers:
        server.destroy()
    for server in cluster.servers:
        server.start()
    wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the shard is lost")


def test_a_checkpoint_that_waits_for_a_lost_shard_fails_when_the_loss_is_accepted(
    cluster: Cluster, url: Path
) -> None:
    lose_the_shard(cluster)
    with embank.connect(cluster.address, timeout=120) as client, ThreadPoolExecutor() as pool:
        waiting = pool.submit(client.checkpoint, url)
        # Nothing shows that it waits, so a second one waits out its timeout beside it.
        with embank.connect(cluster.address, timeout=3) as late, pytest.raises(embank.Unavailable):
            late.checkpoint(url)
        cluster.run("accept-loss", 0)
        with pytest.raises(embank.HistoryChanged):
            waiting.result()
    assert [it.id for it in embank.list_checkpoints(url)] == [1]


def test_a_new_table_does_not_make_that_loss_pass_for_a_restore(cluster: Cluster, url: Path) -> None:
    lose_the_shard(cluster)
    with embank.connect(cluster.address) as client, ThreadPoolExecutor() as pool:
        waiting = pool.submit(run_embank, "checkpoint", cluster.address, url, "--relay", "--timeout", 120)
        wait_until(lambda: {it.suffix for it in url.glob("lock-*")} - {".0", ".1"}, "it has begun")
        open_table(client, "other")
        cluster.run("accept-loss", 0)
        assert "new history" in waiting.result().stderr
    assert [it.id for it in embank.list_checkpoints(url)] == [1]


def test_a_prune_spares_the_last_checkpoint_before_an_accepted_loss(cluster: Cluster, url: Path) -> None:
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        expected = contents(client)
    lose_the_shard(cluster)
    cluster.run("accept-loss", 0)
    for _ in range(2):
        cluster.run("checkpoint", url, "--keep", 1)
    assert [it.id for it in embank.list_checkpoints(url)] == [1, 3]
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        client.restore(url, checkpoint=1, overwrite=True)
        assert contents(client) == expected


def test_it_does_so_too_if_the_first_after_the_loss_is_a_jobs_save(cluster: Cluster, url: Path) -> None:
    lose_the_shard(cluster)
    cluster.run("accept-loss", 0)
    with embank.connect(cluster.address) as client:
        embank.torch.save_tables(embank.torch.Embedding(open_table(client)), url)
    (url / "saved-tables-2").unlink()
    cluster.run("checkpoint", url, "--keep", 1)
    assert [it.id for it in embank.list_checkpoints(url)] == [1, 3]


def test_and_if_the_table_was_dropped_and_made_anew(cluster: Cluster, url: Path) -> None:
    lose_the_shard(cluster)
    cluster.run("accept-loss", 0)
    with embank.connect(cluster.address) as client:
        client.drop_table("ads")
        open_table(client)
    cluster.run("checkpoint", url, "--keep", 1)
    assert [it.id for it in embank.list_checkpoints(url)] == [1, 2]


def test_a_command_that_ended_half_way_can_be_repeated(tmp_path: Path) -> None:
    with Cluster(tmp_path, 2, 2) as cluster:
        lose_the_shard(cluster)
        cluster.run("accept-loss", 0)
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "healthy", "the first serves")
        assert "shard 1 starts again" in cluster.run("accept-loss", 0, 1)
        assert "is not lost" in run_embank("accept-loss", cluster.address, 0, 1).stderr
