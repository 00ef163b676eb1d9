"""A server dies while the others are short of memory: copies go only where they fit."""

import contextlib
import os
import shutil
import signal
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Load, run_embank, wait_until
from harness.process import PATIENCE_S
from known_issues import counting_table, ones, within

pytestmark = pytest.mark.usefixtures("no_rows_on_disk")


def fill_to(cluster: Cluster, percent: int) -> None:
    """Load a table, and restart the servers with budgets of which the fullest uses `percent`."""
    with embank.connect(cluster.address) as client:
        client.import_table("bulk", np.ones((400_000, 64), np.float32), optimizer=embank.Sgd(lr=1.0))
    with Load(cluster.address, rows=2000) as load:
        load.advance(200)
    used = max(server["usage"]["memory_bytes"] for server in cluster.status()["servers"])
    # The next load needs its counts to start from nothing, and takes the same room.
    cluster.run("tables drop", "oracle")
    for node in cluster.coordinators + cluster.servers:
        node.stop(signal.SIGINT)
    for server in cluster.servers:
        server.args += ["--memory", str(used * 100 // percent)]
    cluster.start_all()


def assert_no_server_filled(cluster: Cluster) -> None:
    assert not any("budget is spent" in server.log.read_text() for server in cluster.servers)


def lose_a_server(cluster: Cluster, load: Load) -> tuple[dict[str, Any], int]:
    """Destroy a server once training is under way. Return the last status before that, and its id."""
    load.advance_for(seconds=4.0)
    before, victim = cluster.wait_until_redundant(), cluster.id_of(cluster.servers[0])
    cluster.servers[0].destroy()
    return before, victim


def untouched_by(victim: int, before: dict[str, Any], status: dict[str, Any], field: str) -> list[Any]:
    shards = zip(before["shards"], status["shards"], strict=True)
    return [shard[field] for old, shard in shards if victim not in old["in_sync"]]


def test_a_copy_that_fits_nowhere_is_reported_and_made_once_there_is_room(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=4, shards=4) as cluster:
        fill_to(cluster, 77)
        with Load(cluster.address, rows=2000) as load:
            before, victim = lose_a_server(cluster, load)

            def states() -> list[str]:
                return sorted(shard["state"] for shard in cluster.status()["shards"])

            wait_until(
                lambda: states() == ["degraded", "degraded", "healthy", "healthy"], "the status says so"
            )
            epochs = [shard["epoch"] for shard in cluster.status()["shards"]]
            load.advance_for(seconds=5.0)
            after = cluster.status()
            assert [shard["epoch"] for shard in after["shards"]] == epochs
            assert untouched_by(victim, before, after, "epoch") == untouched_by(
                victim, before, before, "epoch"
            )
            assert "No server has room" in cluster.run("status")

            cluster.servers[0].start()
            assert cluster.wait_until_redundant()["warnings"] == []
        assert_no_server_filled(cluster)


def test_one_of_twelve_servers_is_rebuilt_on_others_that_are_at_eighty_percent(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=12, shards=48, init_flags=["--tolerate", 1]) as cluster:
        fill_to(cluster, 80)
        with Load(cluster.address, rows=2000) as load:
            before, victim = lose_a_server(cluster, load)
            after = cluster.wait_until_redundant()
        pairs = [
            list(map(set, untouched_by(victim, before, status, "in_sync"))) for status in (before, after)
        ]
        assert pairs[0] == pairs[1]
        assert_no_server_filled(cluster)


def test_two_of_twelve_servers_with_archives_are_rebuilt_on_others_that_are_at_three_quarters(
    tmp_path: Path,
) -> None:
    with Cluster(tmp_path, servers=12, shards=48) as cluster:
        fill_to(cluster, 75)
        with Load(cluster.address, rows=2000) as load:
            load.advance()
            before = cluster.wait_until_redundant()
            archive = before["shards"][0]["archive"]
            for server in [it for it in cluster.holders(0, before) if cluster.id_of(it) != archive]:
                server.destroy()
            assert cluster.wait_until_redundant()["tolerates_now"] == 2
            load.advance()
        assert_no_server_filled(cluster)


def test_a_drain_that_finds_no_room_says_so_and_moves_nothing(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=4, shards=4) as cluster:
        fill_to(cluster, 77)
        cluster.run("drain", cluster.id_of(cluster.servers[0]), "--no-wait")
        with Load(cluster.address, rows=2000) as load:
            load.advance_for(seconds=4.0)
        assert "No server has room" in cluster.run("status")
        assert {shard["state"] for shard in cluster.status()["shards"]} == {"healthy"}
        assert_no_server_filled(cluster)


@pytest.mark.parametrize("was_draining", [False, True])
def test_a_degraded_shard_outlives_its_primary_once_its_old_holder_is_back(
    tmp_path: Path, was_draining: bool
) -> None:
    """The primary's disk was full meanwhile. Had it let its log go, the holder's rows would be replaced."""
    flags = ["--copy-rate", "64KiB", "--disk-reserve", "16MiB"]
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=flags)
    primary, holder = cluster.servers
    primary.data.mkdir()
    mount = 'mount -t tmpfs -o size=400m small "$0" && exec "$@"'
    primary.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(primary.data)]
    ids = np.arange(20_000)

    def wait_until_degraded() -> None:
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "degraded", "the shard is degraded")

    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = client.table("ads", dim=256, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())

        def add_one() -> None:
            table.update(ids, np.full((len(ids), 256), -1, np.float32))
            client.flush()

        add_one()
        small = cluster.new_server()
        small.args += ["--memory", "16MiB"]
        cluster.id_of(small.start())
        if was_draining:
            cluster.run("drain", cluster.id_of(holder), "--no-wait")
        holder.kill()
        wait_until_degraded()
        disk = Path(f"/proc/{primary.pid}/root{primary.data}")
        for _ in range(10):
            add_one()
        wait_until((disk / "shard-0/manifest").exists, "the primary saves its rows")

        def fill() -> bool:
            """The server is writing and deleting files meanwhile."""
            with (disk / "clutter").open("ab") as clutter, contextlib.suppress(OSError):
                os.posix_fallocate(clutter.fileno(), clutter.tell(), shutil.disk_usage(disk).free - (8 << 20))
            return "the disk is full" in primary.log.read_text()

        wait_until(fill, "the disk is full")
        wait_until_degraded()
        (disk / "clutter").unlink()
        holder.start()
        wait_until(
            lambda: (holder.data / "former-0").exists() or holder in cluster.holders(), "it is taken back"
        )
        primary.kill()
        wait_until(lambda: cluster.holders()[:1] == [holder], "the old holder takes over")
        assert set(table.read(ids[::100])[0].flat) == {11}


@pytest.mark.parametrize("remedy", ["forget", "return"])
def test_a_degraded_shard_refuses_writes_until_no_server_needs_its_log(tmp_path: Path, remedy: str) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1, server_flags=["--disk-reserve", "96MiB"])
    primary, holder = cluster.servers
    primary.data.mkdir()
    mount = 'mount -t tmpfs -o size=600m small "$0" && exec "$@"'
    primary.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(primary.data)]
    ids = np.arange(10_000)
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = counting_table(client, dim=256)

        def add(count: int) -> None:
            for _ in range(count):
                table.update(ids, -ones(len(ids), 256))
                client.flush()

        add(1)
        small = cluster.new_server()
        small.args += ["--memory", "8MiB"]
        cluster.id_of(small.start())
        dead = cluster.id_of(holder)
        holder.kill()
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "degraded", "the shard is degraded")
        add(20)
        disk = Path(f"/proc/{primary.pid}/root{primary.data}")

        def is_full() -> bool:
            log = primary.log.read_text()
            return log.rfind("the disk is full") > log.rfind("there is room again")

        def stays_full() -> bool:
            """The server first gives back the room that it can spare."""
            with (disk / "clutter").open("ab") as clutter, contextlib.suppress(OSError):
                more = shutil.disk_usage(disk).free - (40 << 20)
                os.posix_fallocate(clutter.fileno(), clutter.tell(), more)
            return within(1, is_full) and not within(1, lambda: not is_full())

        wait_until(stays_full, "the disk is full")
        with pytest.raises(embank.UpdatesLost, match="embank forget"):
            add(1)
        assert is_full() and f"with the disk of server {dead}" in str(cluster.status()["warnings"])
        if remedy == "forget":
            assert f"embank forget {cluster.address} {dead}" in cluster.run("status")
            cluster.run("forget", dead)
            assert within(2, lambda: not is_full())
        else:
            holder.start()
            wait_until(lambda: not is_full(), "it has caught up")
            assert "keeping a replica's old rows" not in holder.log.read_text()
        add(30)
        assert set(table.read(ids[::100])[0].flat) == {51}


@pytest.mark.parametrize("budgets", [["20MiB", "1GiB"], ["20MiB"]], ids=["one has room", "none has"])
def test_an_accepted_loss_fills_no_server(tmp_path: Path, budgets: list[str]) -> None:
    def state() -> str:
        return str(cluster.status()["shards"][0]["state"])

    def step() -> None:
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
            client.table("t").update(np.arange(100), np.ones((100, 256), np.float32))

    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        with embank.connect(cluster.address) as client:
            client.import_table("t", np.zeros((30_000, 256), np.float32), optimizer=embank.Sgd(lr=1.0))
        old, holders = cluster.servers[0], [cluster.servers[1], cluster.new_server().start()]
        gone = ",".join(str(cluster.id_of(it)) for it in holders)
        old.kill()
        step()
        cluster.wait_until_redundant()
        for holder in holders:
            holder.kill()
        cluster.id_of(old.start())
        for budget in budgets:
            server = cluster.new_server()
            server.args += ["--memory", budget]
            cluster.id_of(server.start())
        wait_until(
            lambda: not run_embank("accept-loss", cluster.address, 0, "--without", gone).returncode,
            "the loss is accepted",
        )
        step()
        wait_until(lambda: state() == ("healthy" if "1GiB" in budgets else "degraded"), "it has settled")
        step()
        assert_no_server_filled(cluster)
