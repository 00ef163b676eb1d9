"""The steps of docs/operate that can destroy data, to the letter, on a cluster that tolerates two losses."""

import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Node, wait_until
from known_issues import IDS, counting_table, ones

SHARDS = 8
SALVAGE = Path(__file__).parents[2] / "docs/operate/salvage.md"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path / "cluster", 4, SHARDS, init_flags=["--tolerate", 2]) as cluster:
        add(cluster, 1)
        yield cluster


def add(cluster: Cluster, amount: int) -> None:
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        counting_table(client).update(IDS, -amount * ones(len(IDS), 1))


def values(cluster: Cluster) -> np.ndarray:
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        return client.table("counts").read(IDS)[0].ravel()


def in_state(cluster: Cluster, *states: str) -> set[int]:
    return {it["id"] for it in cluster.status()["shards"] if it["state"] in states}


def held_only_by(cluster: Cluster, servers: list[Node]) -> set[int]:
    ids = set(map(cluster.id_of, servers))
    return {it["id"] for it in cluster.status()["shards"] if ids >= set(it["in_sync"])}


def lose_the_holders_of_a_shard(cluster: Cluster) -> tuple[list[Node], list[int], set[int]]:
    """Their folders stay. Returns them, their ids and the shards that are lost."""
    holders = cluster.holders(0)
    ids, lost = list(map(cluster.id_of, holders)), held_only_by(cluster, holders)
    for server in holders:
        server.pause()
    for server in holders:
        server.kill()
    for _ in range(2):
        cluster.new_server().start()
    wait_until(lambda: lost <= in_state(cluster, "lost"), "the shards are lost")
    return holders, ids, lost


@pytest.mark.parametrize("survivor", range(3))
def test_any_one_holder_brings_a_lost_shard_back_whole(cluster: Cluster, survivor: int) -> None:
    holders, ids, _ = lose_the_holders_of_a_shard(cluster)
    cluster.id_of(holders[survivor].start())
    for gone in set(ids) - {ids[survivor]}:
        cluster.run("forget", gone)
    assert cluster.wait_until_redundant()["history"] == 0
    assert (values(cluster) == 1).all()


def test_an_accepted_loss_spares_the_other_shards_and_a_restore_brings_all_back(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.run("checkpoint", tmp_path / "saved")
    add(cluster, 10)
    _, ids, lost = lose_the_holders_of_a_shard(cluster)
    wait_until(lambda: in_state(cluster, "lost", "waiting") == lost, "the others serve")
    cluster.run("accept-loss", *lost, "--without", ",".join(map(str, ids)))
    cluster.wait_until_redundant()
    found = values(cluster)
    assert set(found) == {0, 11} and abs((found == 0).mean() - len(lost) / SHARDS) < 0.06
    cluster.run("restore", tmp_path / "saved", "--overwrite")
    assert (values(cluster) == 1).all()


def test_a_drained_server_takes_no_copy_with_it(cluster: Cluster) -> None:
    leaving, *others = cluster.servers
    cluster.run("drain", cluster.id_of(leaving))
    leaving.destroy()
    assert cluster.status()["tolerates_now"] == 2
    for server in others[:2]:
        server.destroy()
    for _ in range(2):
        cluster.new_server().start()
    assert (values(cluster) == 1).all()


def test_a_lost_map_is_rewritten_with_all_three_holders(cluster: Cluster) -> None:
    cluster.kill_all()
    shutil.rmtree(cluster.coordinators[0].data)
    for node in cluster.coordinators + cluster.servers:
        node.start()
    wait_until(lambda: "rewrite-map" in (cluster.status()["trouble"] or ""), "the status says what to do")
    cluster.run("rewrite-map")
    assert cluster.wait_until_redundant()["tolerates_now"] == 2
    assert (values(cluster) == 1).all()


def test_the_way_back_to_the_right_disks_gives_up_no_sound_shard(cluster: Cluster) -> None:
    def swap(disks: str, keep_as: str) -> None:
        cluster.kill_all()
        for server in three:
            server.data.rename(f"{server.data}-{keep_as}")
            Path(f"{server.data}-{disks}").rename(server.data)

    def warned_of() -> set[int]:
        warnings = " ".join(cluster.status()["warnings"])
        return set(map(int, re.findall(r"Shard (\d+) went on from old", warnings)))

    (coordinator,), three = cluster.coordinators, cluster.holders(0)
    (fourth,) = (it for it in cluster.servers if it not in three)
    fourth_id, theirs = cluster.id_of(fourth), held_only_by(cluster, three)
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = client.table("counts")
        table.read(IDS)
        coordinator.kill()
        for server in three:
            server.pause()
            shutil.copytree(server.data, f"{server.data}-old")
            server.resume()
        for _ in range(2):  # The first mark may be from before the update.
            (fourth.data / "marks").unlink(missing_ok=True)
            table.update(IDS, -5 * ones(len(IDS), 1))
            table.flush()
            wait_until((fourth.data / "marks").exists, "the witness has saved a mark")

    # Three old disks, and the server that knows better comes late.
    swap("old", keep_as="right")
    for node in coordinator, *three:
        node.start()
    wait_until(lambda: theirs <= in_state(cluster, "healthy", "moving"), "they serve from the old disks")
    fourth.start()
    wait_until(lambda: warned_of() == theirs, "the loss is reported")
    cluster.wait_until_redundant()
    is_sound = values(cluster) == 11
    assert is_sound.any() and not is_sound.all()
    add(cluster, 100)

    # From here on it is the page, step by step.
    least = 3 if "three with `--tolerate 2`" in SALVAGE.read_text() else 2
    listed = warned_of()
    swap("right", keep_as="out")
    listed |= {n for n in range(SHARDS) if sum((it.data / f"shard-{n}").exists() for it in three) >= least}
    for node in coordinator, *three:
        node.start()
    wait_until(lambda: listed <= in_state(cluster, "lost"), "the listed shards are lost")
    cluster.run("accept-loss", *listed, "--without", fourth_id)
    wait_until(lambda: listed <= in_state(cluster, "healthy"), "they serve")
    fourth.start()
    cluster.wait_until_redundant()
    assert (values(cluster) == np.where(is_sound, 111, 11)).all() and not warned_of()
