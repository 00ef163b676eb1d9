"""A map that is lost, or restored from a backup, never yields wrong rows and strands no data."""

import contextlib
import re
import shutil
import signal
import threading
import time
from concurrent import futures
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Etcd, Load, Node, free_port, run_embank, wait_until
from harness.cluster import http_get
from harness.disk import FaultyDisk
from harness.process import PATIENCE_S
from harness.wire_tap import WireTap
from known_issues import patiently


def open_table(client: embank.Client, name: str) -> embank.Table:
    return client.table(name, dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())


def write(address: str, **row_7: float) -> None:
    """Add to row 7 of each of these tables."""
    with embank.connect(address) as client:
        for name, value in row_7.items():
            open_table(client, name).update([7], np.full((1, 1), -value, np.float32))


def read(address: str, *names: str) -> list[float]:
    with embank.connect(address) as client:
        return [open_table(client, name).read([7])[0].item() for name in names]


def back_up_map(cluster: Cluster) -> bytes:
    return (cluster.coordinators[0].data / "cluster-map").read_bytes()


def cut_power_and_restore_map(cluster: Cluster, backup: bytes | None) -> None:
    """Only the coordinator comes back. With no backup its folder is empty."""
    cluster.kill_all()
    (coordinator,) = cluster.coordinators
    if backup is None:
        shutil.rmtree(coordinator.data)
    else:
        (coordinator.data / "cluster-map").write_bytes(backup)
    coordinator.start()


def wait_for_advice(cluster: Cluster) -> None:
    wait_until(lambda: "rewrite-map" in (cluster.status()["trouble"] or ""), "the status says what to do")


def refusal(cluster: Cluster, command: str, *args: object) -> str:
    done = run_embank(command, cluster.address, *args, "--timeout", 2)
    assert done.returncode == 1, done.stdout
    return done.stderr


def assert_no_table_can_be_created(cluster: Cluster, name: str) -> None:
    with embank.connect(cluster.address, timeout=1.0) as client, pytest.raises(embank.Unavailable):
        open_table(client, name)


@pytest.mark.parametrize("mishap", ["old tables", "no map"])
def test_an_early_client_lists_no_tables_of_a_doubtful_map_and_goes_on(tmp_path: Path, mishap: str) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        backup = None if mishap == "no map" else back_up_map(cluster)
        write(cluster.address, ads=222)
        cut_power_and_restore_map(cluster, backup)
        with embank.connect(cluster.address, timeout=PATIENCE_S) as early:
            with pytest.raises(embank.Unavailable), embank.connect(cluster.address, timeout=1.0) as hasty:
                hasty.tables()
            for server in cluster.servers:
                server.start()
            wait_for_advice(cluster)
            cluster.run("rewrite-map")
            assert [it.name for it in early.tables()] == ["ads"]
            assert early.table("ads").read([7])[0].item() == 222


@pytest.mark.parametrize("mishap", ["old tables", "no map"])
def test_the_command_lists_no_tables_of_a_doubtful_map(tmp_path: Path, mishap: str) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        backup = None if mishap == "no map" else back_up_map(cluster)
        write(cluster.address, ads=222)
        cut_power_and_restore_map(cluster, backup)
        assert run_embank("tables", "list", cluster.address, "--timeout", 2).returncode != 0


def test_a_lost_map_is_not_listed_from_the_copy_of_a_server_that_was_away(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=2) as cluster:
        (away := cluster.servers[0]).kill()
        cluster.wait_until_redundant()
        write(cluster.address, ads=222)
        cut_power_and_restore_map(cluster, None)
        away.spawn()
        wait_for_advice(cluster)
        with pytest.raises(embank.Unavailable), embank.connect(cluster.address, timeout=2.0) as client:
            client.tables()


def test_the_servers_copy_of_a_lost_map_shows_that_a_table_exists_and_never_that_one_does_not(
    tmp_path: Path,
) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        write(cluster.address, ads=222)
        cluster.wait_until_redundant()
        (coordinator,) = cluster.coordinators
        coordinator.kill()
        shutil.rmtree(coordinator.data)
        coordinator.start()
        wait_for_advice(cluster)
        with embank.connect(cluster.address) as client:
            assert list(client._tables_among(["ads"])) == ["ads"]
        with patiently(lambda: embank.connect(cluster.address, timeout=3)) as hasty:
            for listing in hasty.tables, lambda: hasty._tables_among(["ads", "users"]):
                with pytest.raises(embank.Unavailable):
                    listing()
        cluster.run("rewrite-map")
        assert "ads" in cluster.run("tables list")


def test_a_listing_that_stalls_while_the_map_is_rewritten_has_the_tables(tmp_path: Path) -> None:
    may_stall, has_stalled, is_rewritten = threading.Event(), threading.Event(), threading.Event()

    def passes(_: bytes) -> bool:
        if may_stall.is_set() and tap.connections() >= second_call:
            has_stalled.set()
            is_rewritten.wait()
        return True

    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        write(cluster.address, ads=222)
        cut_power_and_restore_map(cluster, None)
        with (
            WireTap(cluster.address, passes) as tap,
            embank.connect(tap.address, timeout=4 * PATIENCE_S) as early,
            futures.ThreadPoolExecutor() as pool,
        ):
            second_call = tap.connections() + 2
            may_stall.set()
            listing = pool.submit(early.tables)
            try:
                assert has_stalled.wait(PATIENCE_S)
                for server in cluster.servers:
                    server.start()
                wait_for_advice(cluster)
                cluster.run("rewrite-map")
            finally:
                is_rewritten.set()
            assert [it.name for it in listing.result()] == ["ads"]


@pytest.mark.parametrize("mishap", ["old tables", "old epochs too", "no map"])
def test_after_a_power_cut_every_table_has_its_own_rows(tmp_path: Path, mishap: str) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        write(cluster.address, first=5)
        backup = None if mishap == "no map" else back_up_map(cluster)
        write(cluster.address, users=111, ads=222)
        if mishap == "old epochs too":
            cluster.servers[0].kill()
            cluster.servers[0].start()
            cluster.wait_until_redundant()

        cut_power_and_restore_map(cluster, backup)
        # Trainers may well be up before the servers are.
        assert_no_table_can_be_created(cluster, "early")
        assert "rewrite-map" not in refusal(cluster, "rewrite-map")
        for server in cluster.servers:
            server.start()
        wait_for_advice(cluster)
        assert_no_table_can_be_created(cluster, "early")
        assert "rewrite-map" in refusal(cluster, "accept-loss", 0)
        wait_until(
            lambda: not cluster.status()["redundant"], "shards that do not serve are not called healthy"
        )

        assert "wrote" in cluster.run("rewrite-map")
        assert cluster.wait_until_redundant()["history"] == 0
        assert read(cluster.address, "new", "ads", "users", "first") == [0, 222, 111, 5]
        assert "nothing was written" in cluster.run("rewrite-map")


@pytest.mark.parametrize("store", ["folder", "etcd"])
def test_a_coordinator_that_restarts_with_no_map_creates_no_cluster_over_the_data(
    tmp_path: Path, store: str
) -> None:
    with Etcd(tmp_path / "etcd") as etcd:
        kept_in = {"etcd": etcd, "coordinators": 2} if store == "etcd" else {}
        with Cluster(tmp_path, servers=4, **kept_in) as cluster, Load(cluster.address) as load:
            cluster_id = cluster.status()["cluster"]
            for coordinator in cluster.coordinators:
                coordinator.kill()
                shutil.rmtree(coordinator.data, ignore_errors=True)
            etcd.ctl("del", "/embank/map")
            for coordinator in cluster.coordinators:
                coordinator.start()
            wait_for_advice(cluster)
            load.advance()

            cluster.run("rewrite-map")
            assert cluster.wait_until_redundant()["cluster"] == cluster_id
            cluster.holders()[0].kill()
            load.advance()
            newcomer = cluster.new_server().start()
            assert cluster.id_of(newcomer) == 5
            cluster.wait_until_redundant()


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "old"])
def test_no_table_is_said_to_be_missing_by_a_map_that_no_server_confirms(
    tmp_path: Path, is_lost: bool
) -> None:
    with Cluster(tmp_path / "cluster", servers=2, shards=2) as cluster:
        backup = None if is_lost else back_up_map(cluster)
        write(cluster.address, ads=1.0)
        cut_power_and_restore_map(cluster, backup)
        with embank.connect(cluster.address, timeout=1.0) as client, pytest.raises(embank.Unavailable):
            client.table("ads")
        assert "cannot tell whether its map" in refusal(cluster, "export", "ads", tmp_path / "export")


def test_the_map_is_not_rewritten_while_a_server_that_may_have_a_newer_one_is_missing(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        write(cluster.address, ads=222)
        holders = cluster.holders()
        (gone,) = (cluster.id_of(server) for server in cluster.servers if server not in holders)
        cut_power_and_restore_map(cluster, None)
        for server in holders:
            server.start()
        wait_for_advice(cluster)
        wait_until(
            lambda: f"--without {gone}\n" in refusal(cluster, "rewrite-map"), "the missing server is named"
        )
        cluster.run("rewrite-map", "--without", gone)
        assert read(cluster.address, "ads") == [222]


def test_an_old_map_undoes_no_restore_and_brings_back_no_dropped_table(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        write(cluster.address, ads=1)
        cluster.run("checkpoint", tmp_path / "saved")
        write(cluster.address, ads=10, dropped=100)
        backup, old_disk = back_up_map(cluster), tmp_path / "old-disk"
        cluster.servers[0].pause()
        shutil.copytree(cluster.servers[0].data, old_disk)
        cluster.servers[0].resume()
        cluster.run("restore", tmp_path / "saved", "--overwrite")
        cluster.run("tables drop", "dropped")
        write(cluster.address, ads=1000)
        cluster.wait_until_redundant()

        # One disk is as old as the map, agrees with it, and comes back first.
        cut_power_and_restore_map(cluster, backup)
        shutil.rmtree(cluster.servers[0].data)
        old_disk.rename(cluster.servers[0].data)
        cluster.id_of(cluster.servers[0].start())
        assert_no_table_can_be_created(cluster, "early")
        cluster.servers[1].start()
        wait_for_advice(cluster)
        cluster.run("rewrite-map")
        assert cluster.wait_until_redundant()["history"] == 1
        assert read(cluster.address, "ads", "dropped") == [1001, 0]


def has_saved(server: Node, address: str) -> bool:
    saved_map = server.data / "map"
    return saved_map.exists() and address.encode() in saved_map.read_bytes()


@pytest.mark.parametrize("restarts", ["never", "on a fixed port", "on any port", "at a new address"])
def test_a_third_server_notices_two_disks_from_the_coordinators_outage(tmp_path: Path, restarts: str) -> None:
    first_mark_due = time.monotonic() + 10
    with Cluster(tmp_path / "cluster", servers=3, shards=1) as cluster:
        [coordinator], holders = cluster.coordinators, cluster.holders()
        (witness,) = (server for server in cluster.servers if server not in holders)
        marks = witness.data / "marks"
        if restarts != "never":
            # A port that the kernel gives out might go to another test.
            witness.kill()
            witness.args += ["--listen", f"127.0.0.1:{free_port()}"]
            cluster.id_of(witness.start())
        for server in cluster.servers:
            wait_until(partial(has_saved, server, witness.address), "all know where the witness listens")
        with embank.connect(cluster.address) as client:
            table = open_table(client, "ads")

            def add_one() -> None:
                table.update([7], -np.ones((1, 1), np.float32))
                table.flush()

            add_one()
            coordinator.kill()
            if restarts != "never":
                witness.kill()
                if restarts == "on any port":
                    witness.args[-1] = "127.0.0.1:0"
                if restarts == "at a new address":
                    witness.args[-1] = f"127.0.0.1:{free_port()}"
                witness.start()
            for number, server in enumerate(holders):
                server.pause()
                shutil.copytree(server.data, tmp_path / f"old-{number}")
                server.resume()
            add_one()
            # On a slow machine, a mark from before that update may be on its way.
            rounds = 1 if time.monotonic() < first_mark_due - 1 else 2
            for _ in range(rounds):
                marks.unlink(missing_ok=True)
                add_one()
                wait_until(marks.exists, "the witness has saved a mark")
        cluster.kill_all()

        def restart_with(disks: str) -> None:
            for number, server in enumerate(holders):
                server.data.rename(tmp_path / f"before-{disks}-{number}")
                (tmp_path / f"{disks}-{number}").rename(server.data)
                server.start()

        coordinator.start()
        cluster.id_of(witness.start())
        restart_with("old")
        for server in holders:
            cluster.id_of(server)
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the shard is known to be lost")
        with pytest.raises(embank.Unavailable), embank.connect(cluster.address, timeout=2) as client:
            client.table("ads").read([7])

        for server in holders:
            server.kill()
        restart_with("before-old")
        assert read(cluster.address, "ads") == [2 + rounds]


def test_with_no_witness_a_trainer_that_stayed_up_notices_two_old_disks(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path, servers=2, shards=1) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        table = open_table(client, "ads")
        write(cluster.address, ads=1)
        cluster.coordinators[0].kill()
        for server in cluster.servers:
            server.pause()
            shutil.copytree(server.data, server.data.with_suffix(".old"))
            server.resume()
        table.update([7], -np.ones((1, 1), np.float32))
        table.flush()

        cluster.kill_all()
        for server in cluster.servers:
            shutil.rmtree(server.data)
            server.data.with_suffix(".old").rename(server.data)
        cluster.start_all()
        with pytest.raises(embank.Refused, match="has lost updates"):
            table.read([7])


def test_a_witness_that_moves_while_etcd_is_down_gets_its_marks(tmp_path: Path) -> None:
    """The coordinator admits it, but cannot put its new address into the map."""
    with Etcd(tmp_path / "etcd") as etcd, Cluster(tmp_path / "cluster", 3, 1, etcd=etcd) as cluster:
        holders = cluster.holders()
        (witness,) = (server for server in cluster.servers if server not in holders)
        with embank.connect(cluster.address) as client:
            table = open_table(client, "ads")
            for server in cluster.servers:
                wait_until(partial(has_saved, server, "ads"), "all have saved the map")
            etcd.kill()
            witness.kill()
            (witness.data / "marks").unlink(missing_ok=True)
            witness.args += ["--listen", f"127.0.0.1:{free_port()}"]
            witness.start()
            table.update([7], -np.ones((1, 1), np.float32))
            table.flush()
            wait_until((witness.data / "marks").exists, "the witness has saved a mark")


def test_a_witness_that_returns_after_the_shard_has_gone_on_reports_the_loss(tmp_path: Path) -> None:
    first_mark_due = time.monotonic() + 10
    with Cluster(tmp_path / "cluster", servers=3, shards=1) as cluster:
        [coordinator], holders = cluster.coordinators, cluster.holders()
        (witness,) = (server for server in cluster.servers if server not in holders)
        marks = witness.data / "marks"
        for server in holders:
            wait_until(partial(has_saved, server, witness.address), "they know where the witness listens")
        with embank.connect(cluster.address) as client:
            table = open_table(client, "ads")

            def add_one() -> None:
                table.update([7], -np.ones((1, 1), np.float32))
                table.flush()

            add_one()
            coordinator.kill()
            for number, server in enumerate(holders):
                server.pause()
                shutil.copytree(server.data, tmp_path / f"old-{number}")
                server.resume()
            add_one()
            # On a slow machine, a mark from before that update may be on its way.
            rounds = 1 if time.monotonic() < first_mark_due - 1 else 2
            for _ in range(rounds):
                marks.unlink(missing_ok=True)
                add_one()
                wait_until(marks.exists, "the witness has saved a mark")

        def restart_with(disks: str) -> None:
            cluster.kill_all()
            coordinator.start()
            for number, server in enumerate(holders):
                server.data.rename(tmp_path / f"before-{disks}-{number}")
                (tmp_path / f"{disks}-{number}").rename(server.data)
                server.start()
            for server in holders:
                cluster.id_of(server)

        restart_with("old")
        with embank.connect(cluster.address) as client:
            table = client.table("ads")
            assert table.read([7])[0].item() == 1
            witness.start()
            wait_until(lambda: cluster.status()["history"] == 1, "the loss is known")
            with pytest.raises(embank.HistoryChanged):
                wait_until(lambda: table.read([7]) is None, "the trainer is told")
        assert "Shard 0 went on from old disks" in cluster.run("status")
        metrics = re.findall(r'coordinating .*metrics="(.*?)"', coordinator.log.read_text())[-1]
        assert "\nembank_shards_from_old_disks 1" in http_get(metrics)[1]

        # The runbook's way back.
        restart_with("before-old")
        wait_until(lambda: run_embank("accept-loss", cluster.address, 0).stdout, "it is accepted")
        assert read(cluster.address, "ads") == [2 + rounds]
        assert "old disks" not in cluster.run("status")


def test_a_server_whose_map_conflicts_is_refused_with_its_folder_untouched(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        write(cluster.address, first=5)
        holders = cluster.holders()
        (other,) = (server for server in cluster.servers if server not in holders)
        for server in holders:
            server.kill()
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "both holders are missed")
        backup = back_up_map(cluster)
        with embank.connect(cluster.address) as client:
            open_table(client, "unheard-of")
        wait_until(lambda: b"unheard-of" in (other.data / "map").read_bytes(), "the map is saved")

        # Nothing that the holders have shows that the map is old.
        cut_power_and_restore_map(cluster, backup)
        for server in holders:
            server.start()
        write(cluster.address, ads=222)
        before = {file: file.read_bytes() for file in other.data.rglob("*") if file.is_file()}
        assert other.start().wait() == 1
        assert {file: file.read_bytes() for file in other.data.rglob("*") if file.is_file()} == before
        assert "Two maps conflict" in cluster.run("status")
        assert "Two maps conflict" in refusal(cluster, "rewrite-map")
        assert read(cluster.address, "first", "ads") == [5, 222]


@pytest.mark.parametrize("far_ahead", ["the cluster", "the server"])
def test_maps_conflict_however_far_one_of_them_has_gone_on(tmp_path: Path, far_ahead: str) -> None:
    def make_changes() -> None:
        """More than a map keeps checksums of."""
        with embank.connect(cluster.address) as client:
            for _ in range(260):
                open_table(client, "trial")
                client.drop_table("trial")

    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        write(cluster.address, first=5)
        holders = cluster.holders()
        (other,) = (server for server in cluster.servers if server not in holders)
        cluster.kill_all()
        backup = back_up_map(cluster)
        for server in holders:
            shutil.copytree(server.data, server.data.with_suffix(".old"))
        cluster.start_all()
        if far_ahead == "the server":
            make_changes()
        write(cluster.address, unheard=1)
        wait_until(lambda: b"unheard" in (other.data / "map").read_bytes(), "the map is saved")

        cut_power_and_restore_map(cluster, backup)
        for server in holders:
            shutil.rmtree(server.data)
            server.data.with_suffix(".old").rename(server.data)
            server.start()
        write(cluster.address, ads=222)
        if far_ahead == "the cluster":
            make_changes()
        other.spawn()
        wait_until(lambda: not other.running, "the server is refused")
        assert "Two maps conflict" in cluster.run("status")
        assert read(cluster.address, "first", "ads") == [5, 222]


def test_accept_loss_says_what_the_shard_starts_from(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        write(cluster.address, ads=222)
        for survivors, expected, says in (1, 222, "from the copy on server"), (0, 0, "EMPTY"):
            for server in cluster.servers:
                server.kill()
            for server in cluster.servers[survivors:]:
                shutil.rmtree(server.data)
            for server in cluster.servers:
                cluster.id_of(server.start())
            wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the shard is lost")
            assert says in cluster.run("accept-loss", 0)
            cluster.wait_until_redundant()
            assert read(cluster.address, "ads") == [expected]


def test_a_cluster_in_one_folder_rebuilds_its_map_by_itself(tmp_path: Path) -> None:
    up = Node(tmp_path / "up", ["up", "--data", tmp_path / "up", "--servers", 2])
    write(up.start().address, ads=222)
    up.stop(signal.SIGINT)
    shutil.rmtree(up.data / "coordinator")
    with up:
        assert read(up.address, "ads") == [222]


def test_an_empty_server_that_has_no_map_yet_when_the_old_ones_turn_up_exits(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        write(cluster.address, ads=1)
        cluster.kill_all()
        shutil.rmtree(cluster.coordinators[0].data)
        cluster.coordinators[0].start()
        old, new = list(cluster.servers), cluster.new_server()
        FaultyDisk(new, slow_sync_ms=1000).slow_down()
        new.start()
        wait_until(lambda: list(new.data.glob("identity*")), "it has been given an id")
        new.pause()
        for server in old:
            server.start()
        wait_until(lambda: run_embank("rewrite-map", cluster.address).returncode == 0, "the map is back")
        new.resume()
        wait_until(lambda: not new.running, "it exits")
        new.start()
        wait_until(lambda: cluster.describe(new), "it has joined")
        assert read(cluster.address, "ads") == [1]


def lose_map_and_start_empty_servers(cluster: Cluster) -> tuple[list[Node], list[Node]]:
    """Returns the old servers, which are down, and the empty ones that have come first."""
    write(cluster.address, ads=222)
    old = list(cluster.servers)
    cut_power_and_restore_map(cluster, None)
    new = [cluster.new_server().start() for _ in old]
    for server in new:
        wait_until(partial(has_saved, server, server.address), "it has saved the blank map")
    return old, new


@pytest.mark.parametrize("servers", [1, 2])
def test_empty_servers_that_came_first_give_way_to_the_old_ones(tmp_path: Path, servers: int) -> None:
    with Cluster(tmp_path, servers=servers, shards=2) as cluster:
        old, new = lose_map_and_start_empty_servers(cluster)
        for server in old:
            server.spawn()
        wait_until(
            lambda: not all(it.running for it in old) or not any(it.running for it in new), "some exit"
        )
        assert all(server.running for server in old)
        wait_until(lambda: run_embank("rewrite-map", cluster.address).returncode == 0, "the map is back")
        for server in new:
            assert "start this server again on the same folder" in server.log.read_text()
            server.start()
            wait_until(partial(cluster.describe, server), "it has joined")
        assert not any("refused" in it for it in cluster.wait_until_redundant()["warnings"])
        assert read(cluster.address, "ads") == [222]


def test_a_stray_server_does_not_stop_a_cluster_that_has_no_table_yet(tmp_path: Path) -> None:
    with Cluster(tmp_path / "ours", 2, 2) as ours, Cluster(tmp_path / "theirs", 1, 1) as theirs:
        write(theirs.address, ads=222)
        (stray,) = theirs.servers
        stray.kill()
        done = run_embank("server", "--coordinator", ours.address, "--data", stray.data)
        assert "belongs to another cluster" in done.stderr
        write(ours.address, ads=1)
        assert read(ours.address, "ads") == [1]
        assert all(server.running for server in ours.servers)


def test_a_server_that_never_had_a_table_is_not_taken_for_one_with_the_lost_map(tmp_path: Path) -> None:
    with Cluster(tmp_path / "ours", 1, 1) as ours, Cluster(tmp_path / "theirs", 1, 1) as theirs:
        write(ours.address, ads=1)
        (stray,) = theirs.servers
        stray.kill()
        done = run_embank("server", "--coordinator", ours.address, "--data", stray.data)
        assert "belongs to another cluster" in done.stderr
        assert ours.status()["trouble"] is None
        assert read(ours.address, "ads") == [1]


def test_the_old_rows_come_back_after_a_mistaken_init(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        old, _ = lose_map_and_start_empty_servers(cluster)
        cluster.run("init")
        write(cluster.address, ads=1)
        assert old[0].start().wait() == 1
        for advice in old[0].log.read_text(), cluster.run("status"), refusal(cluster, "rewrite-map"):
            assert "keep the folder" in advice
            assert "A server belongs to another cluster" in advice
            assert "empty folder" not in advice

        cut_power_and_restore_map(cluster, None)
        for server in old:
            server.start()
        wait_until(lambda: run_embank("rewrite-map", cluster.address).returncode == 0, "the map is back")
        assert read(cluster.address, "ads") == [222]


def test_a_trainer_that_comes_before_the_old_servers_gets_no_first_values(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        lose_map_and_start_empty_servers(cluster)
        with (
            embank.connect(cluster.address, timeout=20) as client,
            pytest.raises(embank.Unavailable, match="embank init"),
        ):
            open_table(client, "ads").read([7])


@pytest.mark.parametrize("call", ["lookup", "update", "delete", "open"])
def test_a_worker_of_an_abandoned_map_touches_no_table_that_has_its_tables_id(
    tmp_path: Path, call: str
) -> None:
    def put_back(side: str) -> None:
        cluster.kill_all()
        for node in nodes:
            shutil.rmtree(node.data)
            shutil.copytree(node.data.with_suffix(side), node.data)
        cluster.start_all()

    def keep(side: str) -> None:
        cluster.kill_all()
        for node in nodes:
            shutil.copytree(node.data, node.data.with_suffix(side))

    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        nodes = [*cluster.coordinators, *cluster.servers]
        keep(".common")
        cluster.start_all()
        write(cluster.address, wanted=5)
        keep(".kept")
        put_back(".common")
        with (
            contextlib.suppress(embank.UpdatesLost),
            embank.connect(cluster.address, cache=NO_CACHE) as client,
        ):
            other = open_table(client, "other")
            put_back(".kept")

            def update() -> None:
                other.update([7], np.ones((1, 1), np.float32))
                other.flush()

            calls = {
                "lookup": lambda: other.lookup([7]),
                "update": update,
                "delete": lambda: other.delete([7]),
                "open": lambda: open_table(client, "wanted"),
            }
            with pytest.raises(embank.Error) as raised:
                calls[call]()
        assert not isinstance(raised.value, embank.Unavailable)
        assert read(cluster.address, "wanted") == [5]


@pytest.mark.parametrize("servers", [2, 3])
def test_a_server_that_cannot_save_its_map_is_relieved_and_named(tmp_path: Path, servers: int) -> None:
    cluster = Cluster(tmp_path, servers=servers, shards=1)
    disks = [FaultyDisk(server) for server in cluster.servers]
    with cluster:
        write(cluster.address, ads=1)
        primary = cluster.holders()[0]
        disk, advice = disks[cluster.servers.index(primary)], f"Server {cluster.id_of(primary)} is stuck"
        disk.refuse_new_names("/map")
        with embank.connect(cluster.address) as client:
            client.table("ads", retention=embank.Retention(ttl=86400))
        write(cluster.address, ads=1, new=5)
        assert read(cluster.address, "ads", "new") == [2, 5]
        assert advice in cluster.run("status")

        disk.make_room()
        wait_until(lambda: advice not in cluster.run("status"), "it has saved the map")
        cluster.wait_until_redundant()
        assert read(cluster.address, "ads", "new") == [2, 5]


@pytest.mark.parametrize("store", ["etcd", "folder"])
def test_empty_servers_under_another_leader_give_way_to_the_old_servers(tmp_path: Path, store: str) -> None:
    with Etcd(tmp_path / "etcd") as etcd, contextlib.ExitStack() as stack:
        cluster = Cluster(tmp_path / "cluster", 2, 2, coordinators=2, etcd=etcd if store == "etcd" else ())
        stack.push(cluster)
        (first, second), old = cluster.coordinators, list(cluster.servers)
        for node in first, *old:
            node.start()
        cluster.run("init")
        write(cluster.address, ads=222)
        cluster.kill_all()
        etcd.ctl("del", "/embank/map")
        second.start()
        new = [cluster.new_server().start() for _ in old]
        for server in new:
            wait_until(partial(has_saved, server, server.address), "it has saved the blank map")
        if store == "etcd":
            first.start()  # It stands by.

        for server in old:
            server.spawn()
        wait_until(
            lambda: not all(it.running for it in old) or not any(it.running for it in new), "some exit"
        )
        assert all(server.running for server in old), "the old servers were refused"
        wait_until(lambda: run_embank("rewrite-map", cluster.address).returncode == 0, "the map is back")
        for server in new:
            server.start()
            wait_until(partial(cluster.describe, server), "it has joined")
        assert read(cluster.address, "ads") == [222]


def test_a_stray_server_of_another_prefix_does_not_stop_a_cluster_with_no_table(tmp_path: Path) -> None:
    flags = ["--etcd-prefix", "/theirs"]
    with (
        Etcd(tmp_path / "etcd") as etcd,
        Cluster(tmp_path / "ours", 1, 1, etcd=etcd) as ours,
        Cluster(tmp_path / "theirs", 1, 1, etcd=etcd, coordinator_flags=flags) as theirs,
    ):
        write(theirs.address, ads=222)
        (stray,) = theirs.servers
        stray.kill()
        done = run_embank("server", "--coordinator", ours.address, "--data", stray.data)
        assert "belongs to another cluster" in done.stderr
        write(ours.address, ads=1)
        assert read(ours.address, "ads") == [1]


def test_after_a_rewrite_from_an_old_map_no_running_servers_id_is_given_out_again(tmp_path):
    with Cluster(tmp_path / "real", servers=3, shards=1) as cluster:
        write(cluster.address, ads=1.0)
        (server := cluster.holders(0)[0]).kill()
        (identity := server.data / "identity").write_bytes(b"x" * len(identity.read_bytes()))
        server.start()
        cluster.wait_until_redundant()
    shutil.copytree(server.data / "orphan-0", (new := tmp_path / "new") / "shard-0")
    for it in identity, server.data / "orphan-0/map":
        shutil.copy(it, new)
    address, store, empty = f"127.0.0.1:{free_port()}", tmp_path / "map", tmp_path / "empty"
    with contextlib.ExitStack() as running:

        def start(folder, *args):
            (node := Node(folder, [*args, "--data", folder])).start()
            running.callback(node.kill)

        start(store, "coordinator", "--listen", address, "--shards", 1, "--servers", 3)
        start(new, "server", "--coordinator", address)
        wait_until(
            lambda: "wrote" in run_embank("rewrite-map", address, "--without", "1,2,3").stdout,
            "it is rewritten",
        )
        start(empty, "server", "--coordinator", address, "--machine", "two")
        wait_until((empty / "identity").exists, "the new server has an id", 20)
        assert (empty / "identity").read_bytes() != (new / "identity").read_bytes()


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "map lost"])
def test_a_trainer_tells_a_replaced_cluster_from_an_outage(tmp_path: Path, is_replaced: bool) -> None:
    with Cluster(tmp_path, 2, 2) as cluster:
        write(cluster.address, ads=1)
        with embank.connect(cluster.address, timeout=5) as client:
            table = open_table(client, "ads")
            table.read([7])
            if is_replaced:
                cluster.kill_all()
                for node in cluster.servers + cluster.coordinators:
                    shutil.rmtree(node.data)
                cluster.start_all()
            else:
                cut_power_and_restore_map(cluster, None)

            def has_noticed() -> bool:
                with pytest.raises((embank.ClusterReplaced, embank.Unavailable)) as told:
                    table.read([7])
                return told.type is embank.ClusterReplaced or (
                    not is_replaced and "another cluster" in str(told.value)
                )

            wait_until(has_noticed, "the trainer hears from the coordinator")
            with pytest.raises(embank.ClusterReplaced if is_replaced else embank.Unavailable):
                table.lookup([8])


def close_quietly(client: embank.Client) -> None:
    with contextlib.suppress(embank.Error):
        client.close()


def test_a_drain_waits_for_a_late_host_though_another_cluster_has_the_address(tmp_path: Path) -> None:
    with Cluster(tmp_path / "old", 2, 2) as old, contextlib.ExitStack() as stack:
        new = Cluster(tmp_path / "new", 0, 2)
        new.address, new.coordinators = old.address, old.coordinators
        stack.callback(new.kill_all)
        clients = [embank.connect(old.address, timeout=50) for _ in range(2)]
        for client in clients:
            stack.callback(close_quietly, client)
        tables = [it.table("ads", dim=1, optimizer=embank.Adagrad(1.0)) for it in clients]
        jobs = [it.job("run", [tables[host]], host=host, hosts=2) for host, it in enumerate(clients)]
        for table in tables:
            table.read(range(100))
        old.coordinators[0].kill()
        shutil.rmtree(old.coordinators[0].data)
        for server in old.servers:
            server.pause()
        new.new_server()
        new.new_server()
        new.start_all()
        for server in old.servers:
            server.resume()
        time.sleep(4)  # The hosts hear of the new cluster, and show no sign of it.
        for table, job in zip(tables, jobs, strict=True):
            table.lookup([7])
            job.step([(table, [7], np.ones((1, 1), np.float32))])
        with futures.ThreadPoolExecutor(1) as pool:
            early = pool.submit(jobs[0].drain)
            with pytest.raises(futures.TimeoutError):
                early.result(3)
            jobs[1].drain()
            early.result()
