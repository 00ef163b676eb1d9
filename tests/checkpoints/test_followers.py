"""`embank export --follow` is killed, starts too early, or outlives its cluster."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from trained import IDS, files, train

import embank
import embank.serving
from harness import NO_CACHE, Cluster, embank_command, wait_until
from harness.process import PATIENCE_S, pause


@contextmanager
def follower(
    address: str, name: str, folder: Path, timeout: float = 60, since: Path | None = None
) -> Iterator["subprocess.Popen[bytes]"]:
    """What it says goes to `folder.log`."""
    words = ["export", address, name, folder, "--follow", "--every", 0.5, "--timeout", timeout]
    words += ["--since", since] if since else []
    with folder.with_suffix(".log").open("w") as log:
        process = subprocess.Popen([*embank_command(), *map(str, words)], stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def fill(address: str, name: str = "ads") -> None:
    with embank.connect(address, cache=NO_CACHE) as client:
        train(client, 1, IDS[:100], name)


@pytest.mark.parametrize("last", ["index.json", "delta-000001.json"])
def test_a_follower_starts_in_a_folder_with_half_an_export_and_removes_that(
    cluster: Cluster, name: str, tmp_path: Path, last: str
) -> None:
    served = tmp_path / "served"
    fill(cluster.address, name)
    cluster.run("export", name, served)
    earlier = set()
    if last != "index.json":
        earlier = set(files(served))
        fill(cluster.address, name)
        cluster.run("export", name, served, "--since", served)
    (served / last).unlink()  # It is written last.
    halves = set(files(served)) - earlier
    assert halves
    with follower(cluster.address, name, served) as process:
        wait_until(
            lambda: (served / "delta-000002.json").exists() or process.poll() is not None, "it goes on"
        )
        assert process.poll() is None
    assert embank.serving.Reader(served).rows == 100
    assert not halves & set(files(served))


def test_an_export_neither_joins_nor_removes_parts_that_are_not_embanks(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    fill(cluster.address, name)
    (tmp_path / "part-00000.safetensors").write_text("another program's")
    with embank.connect(cluster.address) as client, pytest.raises(embank.Refused, match="already has"):
        client.export(name, tmp_path)
    assert list(files(tmp_path).values()) == [b"another program's"]


def test_a_follower_waits_for_a_cluster_that_is_not_up_yet(tmp_path: Path) -> None:
    served, log = tmp_path / "served", tmp_path / "served.log"
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        fill(cluster.address)
        cluster.kill_all()
        with (
            follower(cluster.address, "ads", served, timeout=1) as process,
            follower(cluster.address, "ads", tmp_path / "unwanted", timeout=1) as unwanted,
        ):
            for said, it in (log, process), (tmp_path / "unwanted.log", unwanted):
                wait_until(lambda s=said, it=it: s.read_text().count("make up") > 2 or it.poll(), "it waits")
                assert it.poll() is None, said.read_text()
            unwanted.send_signal(signal.SIGINT)
            assert unwanted.wait(PATIENCE_S) == 0
            cluster.start_all()
            wait_until((served / "index.json").exists, "it has exported")


def test_a_follower_ends_when_another_cluster_takes_the_address(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        fill(cluster.address)
        with follower(cluster.address, "ads", tmp_path / "served", timeout=2) as process:
            wait_until((tmp_path / "served/index.json").exists, "it has exported")
            pause(process.pid)  # Or it might end because the table is not back yet.
            for node in cluster.coordinators + cluster.servers:
                node.destroy()
            cluster.start_all()
            fill(cluster.address)
            process.send_signal(signal.SIGCONT)
            assert process.wait(60) == 1
    assert "another cluster" in (tmp_path / "served.log").read_text()


def test_a_follower_that_began_at_a_cursor_starts_again_with_the_same_command(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    full, served = tmp_path / "full", tmp_path / "served"
    fill(cluster.address, name)
    cluster.run("export", name, full)
    reader = embank.serving.Reader(full, deltas=served)
    for run in range(3):
        if run == 2:
            (full / "index.json").unlink()  # Old files may go once the readers are past them.
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            train(client, 1, IDS[:100], name)
            expected = client.table(name).read(IDS[:100])[0]
        awaited = served / f"delta-{len(list(served.glob('delta-*.json'))) + 1:06}.json"
        with follower(cluster.address, name, served, since=full / "index.json") as process:
            wait_until(lambda it=awaited: it.exists() or process.poll() is not None, "it goes on")
            assert process.poll() is None, served.with_suffix(".log").read_text()
        assert "lacks a delta" not in served.with_suffix(".log").read_text()
        reader.refresh()
        assert (reader.lookup(IDS[:100]) == expected).all()

    other = f"{name}-other"
    fill(cluster.address, other)
    cluster.run("export", other, tmp_path / "other")
    with follower(cluster.address, name, served, since=tmp_path / "other") as process:
        assert process.wait(PATIENCE_S) == 1
    assert "another table" in served.with_suffix(".log").read_text()


def test_a_follower_does_not_add_to_deltas_that_began_after_its_cursor(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    served = tmp_path / "served"
    for full in "earlier", "later":
        fill(cluster.address, name)
        cluster.run("export", name, tmp_path / full)
    cluster.run("export", name, served, "--since", tmp_path / "later")
    with follower(cluster.address, name, served, since=tmp_path / "earlier") as process:
        wait_until(lambda: process.poll() or (served / "delta-000002.json").exists(), "it ends or goes on")
        assert process.poll() == 1
    assert "already has" in served.with_suffix(".log").read_text()


@pytest.mark.parametrize("lost", ["delta-000001.json", "delta-000002.json"])
def test_a_follower_says_how_readers_at_its_cursor_get_past_a_lost_delta(
    cluster: Cluster, name: str, tmp_path: Path, lost: str
) -> None:
    served, cursor = tmp_path / "served", tmp_path / "served/index.json"
    fill(cluster.address, name)
    cluster.run("export", name, served)
    reader = embank.serving.Reader(served)
    for _ in range(3):
        fill(cluster.address, name)
        cluster.run("export", name, served, "--since", served)
    (served / lost).unlink()
    with follower(cluster.address, name, served, since=cursor) as process:
        wait_until(lambda: process.poll() or (served / "delta-000004.json").exists(), "it ends or goes on")
        assert process.poll() is None
    assert (
        f"embank export ADDRESS {name} NEW_FOLDER --since {cursor}" in served.with_suffix(".log").read_text()
    )

    with pytest.raises(embank.DeltaMismatch):
        reader.refresh()
    cluster.run("export", name, tmp_path / "bridge", "--since", cursor)
    reader.apply(tmp_path / "bridge/delta-000001.json")
    fill(cluster.address, name)
    cluster.run("export", name, served, "--since", served)
    assert reader.refresh() == 1
    with embank.connect(cluster.address) as client:
        assert (reader.lookup(IDS[:100]) == client.table(name).read(IDS[:100])[0]).all()
