"""Open bugs of the folders and prefixes that hold checkpoints, saves and versions."""

import contextlib
import os
import shutil
import tarfile
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

import embank
import embank.torch
from embank.serving import publish
from harness import NO_CACHE, Cluster, run_embank
from harness.faulty_s3 import FaultyS3
from known_issues import expect, known_issue

TESTS, URL = Path(__file__).parents[1], "s3://models/served"


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[FaultyS3]:
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.fixture
def table() -> Iterator[embank.Table]:
    with embank.local(shards=1, cache=NO_CACHE) as client:
        (table := client.table("ads", 1)).overwrite([7], [[1.0]])
        yield table


@known_issue("A team's checkpoint of 0.5 can pass for the whole cluster's")
def test_the_root_restores_no_teams_old_checkpoint(table: embank.Table, tmp_path: Path) -> None:
    """Its manifest records no namespace, and no live table or other manifest shows whose it is."""
    shutil.unpack_archive(TESTS / "checkpoints/shared-by-0.5.zip", tmp_path)
    for whole in 1, 3, 4:
        (tmp_path / f"checkpoint-{whole:06}.json").unlink()
    with contextlib.suppress(ValueError):
        table.client.restore(tmp_path, overwrite=True)
    expect(table.client.table("ads").dim == 1, "the root's table has the experiment's rows")


@known_issue("A roll-back on a copy of a local cluster undoes the original's saves")
def test_a_copy_of_a_local_cluster_counts_as_another(tmp_path: Path) -> None:
    """Saves tell a copy by its coordinators' addresses, and a local cluster's changes at each start."""
    saves = tmp_path / "saves"
    with embank.local(tmp_path / "own", shards=1) as client:
        state = {"model": embank.torch.Embedding(client.table("ads", 1))}
        first, last = (embank.torch.save(saves, state, step=it, keep=2) for it in (1, 2))
    shutil.copytree(tmp_path / "own", tmp_path / "copy", ignore=shutil.ignore_patterns("room"))
    with embank.local(tmp_path / "copy") as client:
        state = {"model": embank.torch.Embedding(client.table("ads"))}
        embank.torch.resume(first, state, tables="roll back")
    expect(embank.saves(saves)[-1] == last, "the original's restart would go back to the first save")


@known_issue("A prune can take the checkpoint that a closed table's restore wanted")
def test_a_hold_lasts_while_a_table_is_closed(tmp_path: Path) -> None:
    """A prune has no cluster, and only an attempt at a checkpoint renews the hold."""
    with tarfile.open(TESTS / "cluster/earlier/0b440a62-unfinished.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    url = tmp_path / "saved"
    with Cluster(tmp_path / "cluster", 2, 2) as cluster, embank.connect(cluster.address) as client:
        model = embank.torch.Embedding(client.table("heir"))
        wanted, _ = (embank.torch.save_tables(model, url)["checkpoint"] for _ in range(2))
        (hold := url / f"restoring-{wanted:06}-00000001.0123abcd").touch()
        os.utime(hold, (hold.stat().st_mtime - 25 * 3600,) * 2)
        expect(wanted not in embank.prune_checkpoints(url, keep=1), "it was pruned")


@known_issue("Two rival publishers can both succeed")
def test_one_of_two_publishers_is_refused(s3: FaultyS3, table: embank.Table) -> None:
    """The second begins after the first one's claim, which it must take for that of a dead publisher."""
    numbers, once = [], threading.Lock()

    def overtake(method: str, key: str, stage: str) -> None:
        if method == "PUT" and "/version-" in key and once.acquire(blocking=False):
            with embank.connect(table.client.address) as rival, contextlib.suppress(embank.Conflict):
                numbers.append(publish(URL, [rival.table("ads")]))

    s3.fault = overtake
    with contextlib.suppress(embank.Conflict):
        numbers.append(publish(URL, [table]))
    expect(len(numbers) == 1, numbers)


@known_issue("A store that refuses even an empty file gets no room from a lower `keep`")
def test_a_lower_keep_makes_room(s3: FaultyS3, table: embank.Table) -> None:
    """A prune removes no version before it has written the notice that keeps pins away."""
    first, _ = (publish(URL, [table], full=True) for _ in range(2))
    s3.fault = lambda method, *_: 403 if method == "PUT" else None
    with pytest.raises(embank.FileError):
        publish(URL, [table], keep=1)
    expect(f"served/version-{first}.json" not in s3.objects, "the old version stays")


@known_issue("The notice of a killed prune keeps its versions from being pinned")
def test_a_version_that_a_killed_prune_has_left_can_be_pinned(table: embank.Table, tmp_path: Path) -> None:
    """That prune may only have stalled, so its notice stays until those versions have gone."""
    first, _ = (publish(tmp_path, [table]) for _ in range(2))
    (notice := tmp_path / f"pruning-{first}-{first}-00000000").touch()
    os.utime(notice, (0, 0))
    expect(run_embank("pin", tmp_path, first).returncode == 0, "the pin is refused")
