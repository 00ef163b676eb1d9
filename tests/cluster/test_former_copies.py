"""An accepted loss starts from the old rows of a stale backup only if they are all there."""

import os
import shutil
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Node, run_embank, wait_until
from harness.disk import FaultyDisk
from known_issues import within

IDS, DIM = np.arange(100), 256
SLOW_COPIES = ["--copy-rate", "256KiB"]


def add(cluster: Cluster, amount: float, ids: np.ndarray = IDS, times: int = 1) -> None:
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = client.table("ads", dim=DIM, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        for _ in range(times):
            table.update(ids, np.full((len(ids), DIM), -amount, np.float32))


def counts(cluster: Cluster) -> set[float]:
    with embank.connect(cluster.address) as client:
        return set(client.table("ads").read(IDS)[0].flat)


def accept_loss(cluster: Cluster) -> str:
    return wait_until(lambda: run_embank("accept-loss", cluster.address, 0).stdout, "it is accepted")


def nearly_full(folder: Path) -> list[str]:
    """The flags under which a server takes its disk for nearly full, but not for full."""
    return ["--disk-reserve", str(shutil.disk_usage(folder).free * 2 // 3)]


def make_stale(cluster: Cluster) -> tuple[Node, int]:
    """Kill a backup that has a count of 1. Returns it and its id, once it is replaced."""
    add(cluster, 1)
    stale = cluster.holders()[1]
    stale_id = cluster.id_of(stale)
    stale.kill()
    cluster.wait_until_redundant(without=[stale])
    return stale, stale_id


def begin_copy(cluster: Cluster, stale: Node) -> Node:
    """Bring back `stale` when it cannot catch up, in the place of the backup. Returns the primary."""
    primary, backup = cluster.holders()
    logs = [*(primary.data / "shard-0").glob("log-*")]

    def is_log_trimmed() -> bool:
        add(cluster, 1, len(IDS) + np.arange(25_000))
        return not any(map(Path.exists, logs))

    wait_until(is_log_trimmed, "the old copy could not catch up")
    backup.destroy()
    stale.start()
    wait_until(lambda: "keeping a replica's old rows" in stale.log.read_text(), "a copy has begun")
    return primary


def lose_in_mid_copy(cluster: Cluster, stale: Node) -> None:
    """Lose both holders while `stale` is given a copy."""
    primary = begin_copy(cluster, stale)
    add(cluster, 1)
    primary.destroy()


def spoil(file: Path) -> None:
    with file.open("r+b") as opened:
        opened.seek(8192)
        opened.write(b"\xa5" * 512)


@pytest.mark.parametrize(
    "fault",
    ["bad log", "two bad logs", "short log", "unreadable log", "bad extent", "no manifest", "no folder"],
)
def test_an_accepted_loss_wipes_no_sound_copy_for_old_rows_that_are_spoilt(
    tmp_path: Path, fault: str
) -> None:
    with Cluster(tmp_path, servers=2, shards=1, server_flags=SLOW_COPIES) as cluster:
        add(cluster, 1)
        oldest = cluster.holders()[1]
        oldest_id = cluster.id_of(oldest)
        oldest.kill()
        stale = cluster.new_server()
        disk = FaultyDisk(stale)
        stale_id = cluster.id_of(stale.start())
        cluster.wait_until_redundant(without=[oldest])
        add(cluster, 1)
        if fault in ("bad extent", "no manifest"):

            def needs_extents() -> bool:
                add(cluster, 0, times=100)
                return not (stale.data / "shard-0/log-000000000000").exists()

            wait_until(needs_extents, "the rows are saved")
        stale.kill()
        cluster.new_server().start()
        cluster.wait_until_redundant(without=[oldest, stale])
        lose_in_mid_copy(cluster, stale)
        cluster.id_of(oldest.start())

        former = stale.data / "former-0"
        log = min(former.glob("log-*"))
        match fault:
            case "bad log":
                spoil(log)
            case "two bad logs":
                spoil(log)
                for unfinished in (stale.data / "shard-0").glob("log-*"):
                    unfinished.write_bytes(b"\xa5" * 8192)
            case "short log":
                os.truncate(log, 8192)
            case "unreadable log":
                disk.lose_sectors_of(log)
            case "bad extent":
                for extent in former.glob("extent-*"):
                    spoil(extent)
            case "no manifest":
                (former / "manifest").unlink()
            case "no folder":
                shutil.rmtree(former)

        assert f"from the copy on server {stale_id}," in accept_loss(cluster)
        answers = []

        def is_healthy() -> bool:
            answers.append(run_embank("accept-loss", cluster.address, 0).stdout)
            return bool(cluster.status()["shards"][0]["state"] == "healthy")

        wait_until(is_healthy, "the loss is accepted again")
        assert counts(cluster) == {1}
        assert f"from the copy on server {oldest_id}," in "".join(answers)
        assert "run accept-loss again" in stale.log.read_text()
        assert fault == "no folder" or (stale.data / "orphan-0" / log.name).exists()


@pytest.mark.parametrize("given_up_by", ["accept-loss", "forget"])
@pytest.mark.parametrize("is_damaged", [True, False])
def test_no_sound_copy_gives_way_to_one_that_is_still_being_read(
    tmp_path: Path, given_up_by: str, is_damaged: bool
) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        add(cluster, 1)
        primary, oldest = cluster.holders()
        primary_id, oldest_id = cluster.id_of(primary), cluster.id_of(oldest)
        oldest.kill()
        newer = cluster.new_server()
        disk = FaultyDisk(newer)
        newer_id = cluster.id_of(newer.start())
        cluster.wait_until_redundant(without=[oldest])
        add(cluster, 1)
        logs = [*(newer.data / "shard-0").glob("log-*")]

        def is_log_trimmed() -> bool:
            add(cluster, 1, len(IDS) + np.arange(25_000))
            return not any(map(Path.exists, logs))

        wait_until(is_log_trimmed, "the old copy could not catch up")
        newer.kill()
        primary.destroy()
        extents = sorted((newer.data / "shard-0").glob("extent-*"))
        disk.hold_reads_of(extents[0])
        if is_damaged:
            spoil(extents[0])
        oldest.args += nearly_full(tmp_path)
        for server in oldest, newer:
            cluster.id_of(server.start())
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "it is lost")

        if given_up_by == "forget":
            wait_until(lambda: not run_embank("forget", cluster.address, primary_id).returncode, "it is dead")
        else:
            early = run_embank("accept-loss", cluster.address, 0, "--timeout", 2)
            assert early.returncode == 1, early.stdout
        # Time for the harm, which a slow machine can only hide.
        within(1, (oldest.data / "former-0").exists)
        disk.release_reads()

        if is_damaged or given_up_by == "accept-loss":
            assert f"from the copy on server {oldest_id if is_damaged else newer_id}," in accept_loss(cluster)
        assert counts(cluster) == {1 if is_damaged else 2}
        if is_damaged:
            assert "keeping a replica's old rows" not in oldest.log.read_text()


def test_old_rows_that_were_chosen_outlast_a_restart_and_a_loss_of_long_ago(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=3, shards=1, server_flags=SLOW_COPIES)
    disks = {server: FaultyDisk(server) for server in cluster.servers}
    with cluster:
        holders = cluster.holders()
        for step in Node.pause, Node.destroy, Node.start:
            for server in holders:
                step(server)
        wait_until(lambda: all(map(cluster.describe, holders)), "they have joined")
        assert "EMPTY" in accept_loss(cluster)
        add(cluster, 1)
        cluster.wait_until_redundant()
        stale = cluster.holders()[1]
        stale_id = cluster.id_of(stale)
        stale.kill()
        cluster.wait_until_redundant(without=[stale])
        backup = cluster.holders()[1]
        lose_in_mid_copy(cluster, stale)
        cluster.id_of(backup.start())

        disks[stale].refuse_new_names("orphan-0")
        assert f"from the copy on server {stale_id}," in accept_loss(cluster)
        wait_until(disks[stale].has_refused, "it is about to go back")
        stale.kill()
        disks[stale].make_room()
        stale.start()
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "it is lost again")
        assert f"from the copy on server {stale_id}," in accept_loss(cluster)
        assert counts(cluster) == {1}


@pytest.mark.parametrize("has_saved_choice", [True, False])
def test_old_rows_that_were_chosen_outlast_a_restart_on_a_nearly_full_disk(
    tmp_path: Path, has_saved_choice: bool
) -> None:
    cluster = Cluster(tmp_path, servers=3, shards=1, server_flags=SLOW_COPIES)
    disks = {node: FaultyDisk(node, slow_sync_ms=200) for node in cluster.servers + cluster.coordinators}
    with cluster:
        stale, stale_id = make_stale(cluster)
        backup = cluster.holders()[1]
        lose_in_mid_copy(cluster, stale)
        cluster.id_of(backup.start())

        map_before = (stale.data / "map").read_bytes()
        disks[stale].refuse_new_names("orphan-0")
        assert f"from the copy on server {stale_id}," in accept_loss(cluster)
        wait_until(disks[stale].has_refused, "it is about to go back")
        with embank.connect(cluster.address) as client:
            client.table("later-table", dim=1)
        wait_until(lambda: b"later-table" in (stale.data / "map").read_bytes(), "it has saved the choice")
        stale.kill()
        if not has_saved_choice:
            (stale.data / "map").write_bytes(map_before)
        disks[stale].make_room()
        stale.args += nearly_full(tmp_path)
        # So the server goes without a map for a while.
        disks[cluster.coordinators[0]].slow_down()
        cluster.id_of(stale.start())
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "it is lost again")
        assert f"from the copy on server {stale_id}," in accept_loss(cluster)
        assert counts(cluster) == {1}


def test_a_server_goes_on_if_its_old_rows_are_deleted_by_hand(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1, server_flags=SLOW_COPIES) as cluster:
        stale, _ = make_stale(cluster)
        begin_copy(cluster, stale)
        shutil.rmtree(stale.data / "former-0")
        with embank.connect(cluster.address) as client:
            client.drop_table("ads")  # Which ends the copy.
        cluster.wait_until_redundant()
        # This needs its disk thread, which has ended the former copy by then.
        add(cluster, 1, times=2)
        assert stale.running and stale in cluster.holders()
