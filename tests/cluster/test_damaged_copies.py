"""A damaged copy stays until a new one is whole, and `salvage --with` makes the most of two copies."""

import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

import embank
from harness import NO_CACHE, Cluster, Node, run_embank, wait_until
from harness.disk import FaultyDisk
from harness.process import PATIENCE_S

IDS, DIM = np.arange(1000), 256


def add_one(cluster: Cluster, ids: np.ndarray = IDS, times: int = 1) -> None:
    with embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
        table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=1), init=embank.Zeros())
        for _ in range(times):
            table.update(ids, -np.ones((len(ids), DIM), np.float32))
            table.flush()


def outlive_logs(cluster: Cluster) -> None:
    """Update other rows than `IDS` until the holders have deleted all their present log files."""
    logs = [log for it in cluster.holders() for log in it.data.glob("shard-0/log-*")]

    def has_outlived() -> bool:
        add_one(cluster, len(IDS) + np.arange(25_000))
        return not any(map(Path.exists, logs))

    wait_until(has_outlived, "the logs are trimmed")


def flip(file: Path, at: int) -> None:
    content = bytearray(file.read_bytes())
    content[at] ^= 1
    file.write_bytes(content)


def has_begun_anew(server: Node) -> bool:
    return not (server.data / "shard-0/manifest").exists()


def salvaged(out: Path) -> dict[int, float]:
    files = map(load_file, out.glob("t/*.safetensors"))
    return {int(id): float(row[0]) for it in files for id, row in zip(it["ids"], it["weights"], strict=True)}


def accept_loss(cluster: Cluster, *flags: object) -> None:
    wait_until(lambda: run_embank("accept-loss", cluster.address, 0, *flags).stdout, "the loss is accepted")


def test_a_primary_that_has_yet_to_meet_its_own_damage_wipes_no_damaged_backup(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=2, shards=1)
    disks = {server: FaultyDisk(server) for server in cluster.servers}
    with cluster:
        add_one(cluster)
        outlive_logs(cluster)
        primary, backup = cluster.holders()
        cluster.kill_all()
        extents = sorted(it for it in primary.data.glob("shard-0/extent-*") if it.stat().st_size > 1000)
        for extent in extents:  # A restart does not read those that the manifest does not list.
            flip(extent, extent.stat().st_size // 2)
        disks[primary].hold_reads_of(extents[-1])  # The newest is read first.
        flip(log := min(backup.data.glob("shard-0/log-*")), 20)
        kept = {it.name: it.read_bytes() for it in [log, *backup.data.glob("shard-0/extent-*")]}
        for node in [node.spawn() for node in cluster.coordinators + cluster.servers]:
            node.wait_until_ready()
        met = "a file is damaged"
        wait_until(
            lambda: has_begun_anew(backup) or met in primary.log.read_text(), "the backup has begun anew"
        )
        disks[primary].release_reads()
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the shard is lost")
        accept_loss(cluster)
        cluster.wait_until_redundant()
        wait_until((orphan := backup.data / "orphan-0").exists, "it is set aside")
        assert all((orphan / name).read_bytes() == content for name, content in kept.items())


def test_a_damaged_copy_outlasts_a_restart_and_the_loss_of_the_primary_that_was_replacing_it(
    tmp_path: Path,
) -> None:
    with Cluster(tmp_path, servers=2, shards=1, server_flags=["--copy-rate", "64KiB"]) as cluster:
        add_one(cluster)
        outlive_logs(cluster)
        primary, backup = cluster.holders()
        primary_id = cluster.id_of(primary)
        backup.kill()
        flip(min(backup.data.glob("shard-0/log-*")), 20)
        backup.start()
        wait_until(lambda: has_begun_anew(backup), "the backup has begun anew")
        backup.kill()
        backup.start()
        primary.destroy()
        primary.start()
        accept_loss(cluster, "--without", primary_id)
        wait_until((backup.data / "orphan-0").exists, "it is set aside")
    done = run_embank("salvage", backup.data / "orphan-0", tmp_path / "out")
    rows = salvaged(tmp_path / "out")
    assert [rows.get(int(id)) for id in IDS] == [1] * len(IDS), done.stderr


@pytest.mark.parametrize("harm", ["log", "manifest"])
def test_a_damaged_copy_is_kept_until_the_new_one_is_whole_and_no_longer(tmp_path: Path, harm: str) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        add_one(cluster)
        outlive_logs(cluster)
        damaged = cluster.holders()[1]
        damaged.kill()
        cluster.wait_until_redundant(without=[damaged])
        outlive_logs(cluster)  # So a sound log is too old to catch up.
        flip(min(damaged.data.glob(f"shard-0/{harm}*")), 20)
        cluster.holders()[1].destroy()
        damaged.start()
        wait_until(lambda: "keeping a replica's old rows" in damaged.log.read_text(), "its files are kept")
        wait_until(lambda: [it.name for it in damaged.data.glob("*-0*")] == ["shard-0"], "they are deleted")


@pytest.mark.parametrize("ending", ["the primary reads its rows", "the operator moves them"])
def test_a_damaged_copy_gives_up_its_room_only_when_needed_and_the_primary_has_read_its_own(
    tmp_path: Path, ending: str
) -> None:
    def warnings() -> str:
        return " ".join(cluster.status()["warnings"])

    with Cluster(tmp_path, servers=2, shards=1, server_flags=["--copy-rate", "64KiB"]) as cluster:
        add_one(cluster)
        outlive_logs(cluster)
        primary, backup = cluster.holders()
        backup.kill()
        flip(min(backup.data.glob("shard-0/log-*")), 20)
        manifest = (backup.data / "shard-0/manifest").read_bytes()
        # It comes back on a disk with less than twice its reserve free, but with room for a second copy.
        left = backup.data.rename(tmp_path / "left")
        backup.data.mkdir()
        mount = 'mount -t tmpfs -o size=2g small "$0" && cp -a "$1"/. "$0" && shift && exec "$@"'
        backup.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount]
        backup.launcher += map(str, [backup.data, left])
        backup.args += ["--disk-reserve", "1GiB"]
        backup.start()
        disk = Path(f"/proc/{backup.pid}/root{backup.data}")
        wait_until((disk / "former-0").exists, "its files are kept")
        add_one(cluster)
        assert (disk / "former-0/manifest").read_bytes() == manifest and "paused" not in warnings()

        primary.pause()
        with (disk / "clutter").open("wb") as clutter:
            os.posix_fallocate(clutter.fileno(), 0, shutil.disk_usage(disk).free - (1 << 30))
        wait_until(lambda: "The rebuild of shard 0" in warnings(), "the status tells of the pause")
        wait_until(
            lambda: "dead" in [it["state"] for it in cluster.status()["servers"]], "the primary is missed"
        )
        assert (disk / "former-0/manifest").read_bytes() == manifest

        if ending == "the operator moves them":
            shutil.rmtree(disk / "former-0")
        else:
            primary.resume()
        wait_until(lambda: "paused" not in warnings(), "the rebuild goes on")
        wait_until(lambda: not (disk / "former-0").exists(), "its room is free")
        primary.resume()
        add_one(cluster)


def lose_both_holders(cluster: Cluster) -> None:
    holders = cluster.holders()
    without = ",".join(str(cluster.id_of(it)) for it in holders)
    for step in Node.pause, Node.destroy, Node.start:
        for server in holders:
            step(server)
    accept_loss(cluster, "--without", without)
    cluster.wait_until_redundant()


@pytest.mark.parametrize("at", [20, 500_000], ids=["its header", "a record"])
def test_a_loss_from_before_a_damaged_log_makes_no_orphan_of_it(tmp_path: Path, at: int) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        lose_both_holders(cluster)
        add_one(cluster, times=3)
        (damaged := cluster.holders()[1]).kill()
        flip(min(damaged.data.glob("shard-0/log-*")), at)
        cluster.id_of(damaged.start())
        add_one(cluster)
        cluster.wait_until_redundant()
        assert "a replica is damaged" in damaged.log.read_text()
        assert not list(damaged.data.glob("orphan-*"))


def test_a_loss_from_before_a_damaged_copys_rows_makes_no_orphan_of_it(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        lose_both_holders(cluster)
        add_one(cluster)
        outlive_logs(cluster)
        (damaged := cluster.holders()[1]).kill()
        cluster.wait_until_redundant(without=[damaged])
        outlive_logs(cluster)  # So its log is too old to catch up.
        for extent in damaged.data.glob("shard-0/extent-*"):
            extent.write_bytes(extent.read_bytes()[:-1])
        orphans = set(damaged.data.glob("orphan-*"))
        cluster.holders()[1].destroy()
        damaged.start()
        wait_until(lambda: "keeping a replica's old rows" in damaged.log.read_text(), "its files are kept")
        wait_until(lambda: not (damaged.data / "former-0").exists(), "they are given up")
        assert set(damaged.data.glob("orphan-*")) == orphans


@pytest.mark.parametrize("updates", [0, 4])
def test_copies_from_before_and_after_an_accepted_loss_are_not_merged(tmp_path: Path, updates: int) -> None:
    with Cluster(tmp_path / "cluster", servers=3, shards=1) as cluster:
        add_one(cluster)
        old = cluster.holders()[1]
        old.kill()
        cluster.wait_until_redundant(without=[old])
        add_one(cluster, times=1 + updates)
        late, gone = cluster.holders()
        without = f"{cluster.id_of(late)},{cluster.id_of(gone)}"
        late.kill()
        gone.destroy()
        cluster.id_of(old.start())
        gone.start()
        accept_loss(cluster, "--without", without)
        add_one(cluster, len(IDS) + IDS)
        cluster.kill_all()
    before, after = (shutil.copytree(it.data / "shard-0", tmp_path / it.data.name) for it in (late, old))
    for first, second in (before, after), (after, before):
        done = run_embank("salvage", first, tmp_path / "out", "--with", second)
        assert done.returncode == 1 and "salvage each alone" in done.stderr, done.stdout
        assert not (tmp_path / "out").exists()


STEPS = 80


@pytest.fixture(scope="module")
def logs(tmp_path_factory: pytest.TempPathFactory) -> list[Path]:
    """Two copies whose logs have all `STEPS` updates, of about 1 MB each, in several files."""
    with Cluster(tmp_path_factory.mktemp("logs"), servers=2, shards=1) as cluster:
        add_one(cluster, times=STEPS)
        cluster.kill_all()
    return [it.data / "shard-0" for it in cluster.servers]


@pytest.mark.parametrize(
    "spots",
    [
        [(0, 0, 6_500_000), (1, 1, 6_500_000)],
        [(0, 0, 6_500_000), (1, 0, 9_500_000)],
        [(0, 0, 6_500_000), (1, 0, 7_500_000)],
        [(1, 0, 2_500_000), (0, 0, 6_500_000), (1, 0, 9_500_000), (0, 1, 10), (1, 2, 2_500_000)],
    ],
    ids=["two files", "one file", "neighbours", "many"],
)
def test_each_record_comes_from_the_log_that_has_it_sound(
    logs: list[Path], tmp_path: Path, spots: list[tuple[int, int, int]]
) -> None:
    copies = [shutil.copytree(it, tmp_path / it.parent.name) for it in logs]
    for copy, file, at in spots:
        flip(sorted(copies[copy].glob("log-*"))[file], at)
    done = run_embank("salvage", copies[0], tmp_path / "out", "--with", copies[1])
    assert salvaged(tmp_path / "out") == dict.fromkeys(IDS.tolist(), STEPS), done.stdout + done.stderr


def test_no_record_is_applied_after_one_that_both_logs_lack(logs: list[Path], tmp_path: Path) -> None:
    copies = [shutil.copytree(it, tmp_path / it.parent.name) for it in logs]
    for copy in copies:
        flip(min(copy.glob("log-*")), 6_500_000)
    done = run_embank("salvage", copies[0], tmp_path / "out", "--with", copies[1])
    assert salvaged(tmp_path / "out") == dict.fromkeys(IDS.tolist(), 6) and "the log lacks" in done.stdout


def test_the_copy_with_a_damaged_manifest_is_named(logs: list[Path], tmp_path: Path) -> None:
    sound, bad = (shutil.copytree(it, tmp_path / it.parent.name) for it in logs)
    (bad / "manifest").write_bytes(b"?" * 100)
    done = run_embank("salvage", sound, tmp_path / "out", "--with", bad)
    assert done.returncode == 1 and f"in {bad}, " in done.stderr
