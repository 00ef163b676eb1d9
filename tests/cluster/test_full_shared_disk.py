"""A coordinator that shares a disk with its servers starts, and stores a drop, when no byte is free."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import Cluster, Node, free_port, run_embank, wait_until
from harness.disk import FaultyDisk
from known_issues import STEADY, in_own_process, many_tables, running


def fill(disk: Path) -> None:
    with (disk / "clutter").open("ab", buffering=0) as clutter, pytest.raises(OSError, match="No space"):
        while True:
            clutter.write(bytes(1 << 20))


@in_own_process("unshare", "--map-root-user", "--mount")
def test_a_cluster_on_one_disk_starts_again_after_that_has_filled(tmp_path: Path) -> None:
    disk, address = tmp_path / "disk", f"127.0.0.1:{free_port()}"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "small", disk], check=True)
    up = Node(
        tmp_path / "up", ["up", "--data", disk / "cluster", "--listen", address, "--disk-reserve", "16MiB"]
    )
    up.start()
    with embank.connect(address) as client:
        for name in "kept", "dropped":
            client.import_table(name, np.ones((2000, 64), np.float32), optimizer=embank.Sgd(lr=1.0))
    wait_until(lambda: sum(it.stat().st_size > 1 << 20 for it in disk.rglob("room")) == 2, "both hold room")
    up.stop(signal.SIGINT)
    fill(disk)
    up.start()
    with embank.connect(address) as client:
        assert client.table("kept").read([1])[0].sum() == 64
        client.drop_table("dropped")
    up.stop(signal.SIGINT)


_KEEPS_WRITING = """
import contextlib, sys
with open(sys.argv[1], "ab", buffering=0) as clutter:
    while True:
        with contextlib.suppress(OSError):
            clutter.write(bytes(4096))
"""


@in_own_process("unshare", "--map-root-user", "--mount")
def test_a_program_that_keeps_writing_does_not_take_the_room_for_the_map(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster", servers=1, shards=1, coordinator_flags=STEADY)
    [coordinator] = cluster.coordinators
    disk = coordinator.data
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "small", disk], check=True)
    with cluster:
        with embank.connect(cluster.address) as client:
            names = [client.table(f"t{number}", dim=1).name for number in range(10)]
            fill(disk)
            with running(sys.executable, "-c", _KEEPS_WRITING, disk / "clutter"):
                for name in names[1:]:
                    client.drop_table(name)
        coordinator.stop(signal.SIGINT)
        fill(disk)
        coordinator.start()
        with embank.connect(cluster.address) as client:
            assert [it.name for it in client.tables()] == names[:1]


@in_own_process("unshare", "--map-root-user", "--mount")
def test_a_coordinator_starts_with_a_spare_that_was_cut_short(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster", servers=1, shards=1, coordinator_flags=STEADY)
    [coordinator] = cluster.coordinators
    disk = coordinator.data
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "small", disk], check=True)
    cluster.start_all()
    with embank.connect(cluster.address) as client:
        many_tables(client, 200)
    coordinator.stop(signal.SIGINT)
    for spare in disk.glob(".spare*"):
        os.truncate(spare, (disk / "cluster-map").stat().st_size - 4096)
    fill(disk)
    coordinator.spawn()
    wait_until(
        lambda: (
            not coordinator.running or run_embank("status", cluster.address, "--timeout", 1).returncode == 0
        ),
        "it serves or exits",
    )
    assert coordinator.running, "it has exited"
    with embank.connect(cluster.address) as client:
        assert client.table("t0").read([1])[0].item() == 0
        (disk / "clutter").unlink()
        client.drop_table("t0")
        assert len(client.tables()) == 199


@in_own_process("unshare", "--map-root-user", "--mount")
def test_a_map_with_one_spare_grows_on_a_full_disk(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster", servers=1, shards=1, coordinator_flags=STEADY)
    [coordinator] = cluster.coordinators
    disk = coordinator.data
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "small", disk], check=True)
    with cluster:
        coordinator.stop(signal.SIGINT)
        # As 0.3 leaves the folder.
        (disk / ".spare2").unlink()
        os.truncate(disk / ".spare", (disk / "cluster-map").stat().st_size + (64 << 10))
        fill(disk)
        coordinator.start()
        with embank.connect(cluster.address) as client:
            for number in range(100):
                fill(disk)
                client.table(f"t{number}", dim=1)
            assert len(client.tables()) == 100


@in_own_process("unshare", "--map-root-user", "--mount")
def test_tables_and_their_settings_leave_the_map_room_for_drops_and_restarts(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster", servers=1, shards=1, coordinator_flags=STEADY)
    disk, names = cluster.coordinators[0].data, list[str]()
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "small", disk], check=True)

    def fits(name: str, retention: embank.Retention | None = None) -> bool:
        def answer() -> str | None:
            fill(disk)
            try:
                hasty.table(name, dim=1, retention=retention)
            except embank.Unavailable as error:
                return "full" if "no space left" in str(error).lower() else None
            return "made"

        return wait_until(answer, "the coordinator answers") == "made"

    with cluster:
        with embank.connect(cluster.address, timeout=5) as hasty:
            # The short names take what the long ones have left.
            for width in 128, 1:
                names += itertools.takewhile(fits, (f"{number:x>{width}}" for number in range(2000)))
            retention = embank.Retention(ttl=600, max_rows=1 << 60)
            assert not all(fits(name, retention) for name in names)
        cluster.kill_all()
        fill(disk)
        cluster.start_all()
        with embank.connect(cluster.address) as client:
            for name in names[:10]:
                fill(disk)
                client.drop_table(name)
            (disk / "clutter").unlink()
            for number in range(50):
                client.table(f"{number:y>128}", dim=1)


@in_own_process("unshare", "--map-root-user", "--mount")
def test_a_cluster_restarts_while_a_program_keeps_filling_the_coordinators_disk(tmp_path: Path) -> None:
    # With so many shards the first restart adds more than a block to the map.
    cluster = Cluster(tmp_path / "cluster", servers=2, shards=64, coordinator_flags=STEADY)
    [coordinator] = cluster.coordinators
    disk = coordinator.data
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "small", disk], check=True)
    syncs = FaultyDisk(coordinator, slow_sync_ms=20)

    def is_refused() -> bool:
        return "No space left" in coordinator.log.read_text()

    def serves() -> bool:
        status = cluster.status()
        ids = {entry["id"] for it in cluster.servers if (entry := cluster.describe(it, status))}
        return all(len(ids.intersection(shard["in_sync"])) == 2 for shard in status["shards"])

    with cluster, embank.connect(cluster.address) as client:
        fill(disk)
        with running(sys.executable, "-c", _KEEPS_WRITING, disk / "clutter"):
            syncs.slow_down()
            for _ in range(10):  # The writer takes any room that a change frees for a moment.
                client.table("passing", dim=1)
                client.drop_table("passing")
            cluster.kill_all()
            for node in cluster.coordinators + cluster.servers:
                node.spawn()
            coordinator.wait_until_ready()
            wait_until(lambda: is_refused() or serves(), "the map is stored or refused")
            assert not is_refused(), "the map does not fit"


@in_own_process("unshare", "--map-root-user", "--mount")
def test_a_restore_that_just_fits_gets_the_room_of_its_own_log(tmp_path: Path) -> None:
    rows, reserve = 200_000, 64 << 20
    cluster = Cluster(tmp_path / "cluster", 2, 2, server_flags=["--disk-reserve", reserve])
    disk = cluster.servers[0].data
    disk.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "small", disk], check=True)
    with embank.local() as source:
        source.import_table("ads", np.ones((rows, 64), np.float32), optimizer=embank.Sgd(lr=1.0))
        source.checkpoint(tmp_path / "saved")
    with cluster, embank.connect(cluster.address) as client:
        client.restore(tmp_path / "saved")
        size = shutil.disk_usage(disk).used + reserve + int(1.5 * rows * 280)
        subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
        for _ in range(2):
            client.restore(tmp_path / "saved", tables=["ads"], overwrite=True)
        assert "refusing writes" not in cluster.servers[0].log.read_text()
