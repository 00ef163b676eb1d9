"""An archive's disk fills, and no other server can take the archive."""

import contextlib
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, wait_until
from harness.process import PATIENCE_S

DIM = 256
SGD = embank.Sgd(lr=1.0)
# So that a busy machine causes no failover.
STEADY = ("--failure-timeout", 10)


@pytest.fixture
def cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """By default the archive has 48 MiB beyond its reserve, so its disk fills before a base falls due."""
    disk_mib, reserve_mib = getattr(request, "param", (176, 128))
    with Cluster(tmp_path, servers=2, shards=1, coordinator_flags=STEADY) as cluster:
        archive = cluster.new_server()
        archive.args += ["--disk-reserve", f"{reserve_mib}MiB"]
        archive.data.mkdir()
        mount = f'mount -t tmpfs -o size={disk_mib}m small "$0" && exec "$@"'
        archive.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(archive.data)]
        archive_id = cluster.id_of(archive.start())
        cluster.run("tolerate", 2)
        assert cluster.status()["shards"][0]["archive"] == archive_id
        yield cluster


def takes_writes(cluster: Cluster) -> bool:
    with contextlib.suppress(embank.Full, embank.UpdatesLost), connect(cluster) as client:
        client.table("kept").update([1], np.ones((1, 1), np.float32))
        client.flush()
        return True
    return False


def connect(cluster: Cluster) -> embank.Client:
    return embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S)


@pytest.mark.parametrize("remedy", [("tables drop", "large"), ("tolerate", 1)], ids=str)
def test_the_runbooks_remedies_let_writes_go_on(cluster: Cluster, remedy: tuple[str, object]) -> None:
    with pytest.raises(embank.UpdatesLost, match="disk"), connect(cluster) as client:
        client.table("kept", dim=1, optimizer=SGD)
        large = client.table("large", dim=DIM, optimizer=SGD)
        for ids in np.arange(170_000).reshape(-1, 2000):
            large.update(ids, np.ones((len(ids), DIM), np.float32))
            large.flush()
    cluster.run(*remedy)
    wait_until(lambda: takes_writes(cluster), "writes go on")


def test_a_would_be_archive_whose_disk_fills_frees_it_and_is_taken_once_there_is_room(tmp_path: Path) -> None:
    flags = {"coordinator_flags": STEADY, "server_flags": ["--copy-rate", "1MB", "--disk-reserve", "128MiB"]}
    with Cluster(tmp_path, servers=2, shards=1, **flags) as cluster, connect(cluster) as client:
        client.import_table("large", np.ones((4000, DIM), np.float32), optimizer=SGD)
        third = cluster.new_server()
        third.data.mkdir()
        mount = 'mount -t tmpfs -o size=400m small "$0" && exec "$@"'
        third.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(third.data)]
        cluster.id_of(third.start())
        disk = Path(f"/proc/{third.pid}/root{third.data}")
        cluster.run("tolerate", 2, "--no-wait")
        wait_until(lambda: any(disk.glob("shard-0/extent*")), "its base is arriving")
        with (disk / "clutter").open("wb") as clutter:
            os.posix_fallocate(clutter.fileno(), 0, shutil.disk_usage(disk).free - (64 << 20))
        wait_until(lambda: not (disk / "shard-0").exists(), "its files are gone")
        (disk / "clutter").unlink()
        assert cluster.wait_until_redundant()["shards"][0]["archive"] == cluster.id_of(third)


def test_a_restore_that_the_archive_has_no_room_for_is_refused_before_it_loads(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Cluster(tmp_path / "other", servers=1, shards=1) as other, connect(other) as client:
        client.import_table("large", np.ones((60_000, DIM), np.float32), optimizer=SGD)
        client.checkpoint(tmp_path / "saved")
    with connect(cluster) as client:
        client.table("kept", dim=1, optimizer=SGD)
        with pytest.raises(embank.Full, match="beside the live tables"):
            client.restore(tmp_path / "saved")
    assert takes_writes(cluster)


@pytest.mark.parametrize("cluster", [(656, 512)], indirect=True, ids=str)
def test_an_import_stops_before_it_fills_the_archive(cluster: Cluster) -> None:
    """Loads leave a quarter of the reserve free beyond the reserve."""
    with connect(cluster) as client:
        client.table("kept", dim=1, optimizer=SGD)
        with pytest.raises(embank.Full, match="disk"):
            client.import_table("large", np.ones((170_000, DIM), np.float32), optimizer=SGD)
    assert "the disk is full" not in cluster.servers[-1].log.read_text()


def test_a_copy_whose_log_outgrows_the_disk_is_not_begun_again_and_again(tmp_path: Path) -> None:
    flags = ["--copy-rate", "500KB", "--disk-reserve", "128MiB"]
    with Cluster(tmp_path, servers=2, shards=1, server_flags=flags) as cluster, connect(cluster) as client:
        ones = np.ones((8000, 256), np.float32)
        client.import_table("rows", ones, optimizer=SGD)
        table, third = client.table("rows"), cluster.new_server()
        third.data.mkdir()
        mount = 'mount -t tmpfs -o size=200m small "$0" && exec "$@"'
        third.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(third.data)]
        cluster.id_of(third.start())
        files = Path(f"/proc/{third.pid}/root{third.data}/shard-0")
        cluster.run("tolerate", 2, "--no-wait")
        copies, had_files, end = 0, False, time.monotonic() + 60
        while time.monotonic() < end and client.status()["tolerates_now"] < 2:
            table.update(np.arange(2000), ones[:2000])
            table.flush()
            has_files = files.exists()
            copies, had_files = copies + (has_files and not had_files), has_files
            assert copies <= 3
            time.sleep(0.03)
