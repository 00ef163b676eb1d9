"""A data folder that is put back from a copy fills the same log positions with other entries."""

import shutil
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import pytest

import embank
import embank.serving
from harness import NO_CACHE

IDS = np.arange(2000)


def train(client: embank.Client, steps: Iterable[int], gradient: float) -> np.ndarray:
    """Each step updates twenty rows of its own. Returns all rows."""
    table = client.table("ads", dim=2, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
    for step in steps:
        table.update(IDS[20 * step :][:20], np.full((20, 2), gradient, np.float32))
        table.flush()
    return table.read(IDS)[0]


def start(folder: Path) -> embank.Client:
    return embank.local(folder, shards=2, cache=NO_CACHE)


def restored(url: Path, checkpoint: int | None = None) -> np.ndarray:
    with embank.local(shards=1) as client:
        client.restore(url, checkpoint=checkpoint)
        return client.table("ads").read(IDS)[0]


@pytest.mark.parametrize("steps", [range(10, 12), range(10, 60)], ids=["behind", "past"])
def test_a_copy_builds_on_nothing_that_the_original_wrote_later(tmp_path: Path, steps: range) -> None:
    data, copy, saved, served = (tmp_path / it for it in ("data", "copy", "saved", "served"))
    with start(data) as client:
        train(client, range(10), 1.0)
        client.export("ads", served)
    shutil.copytree(data, copy)
    with start(data) as client:
        original = train(client, range(10, 25), 1.0)
        client.checkpoint(saved)
        client.export("ads", served, since=served)
    reader, early_reader = (embank.serving.Reader(served, deltas=it) for it in (served, tmp_path / "fork"))

    with start(copy) as client:
        rows = train(client, steps, 5.0)
        with pytest.raises(embank.CursorExpired, match="another copy of the cluster"):
            client.export("ads", served, since=served)
        afresh = client.checkpoint(saved)
        # The full export is from before the two parted, so it fits both.
        client.export("ads", tmp_path / "fork", since=served / "index.json")
    assert afresh.bytes_written == afresh.bytes
    assert (restored(saved) == rows).all()

    assert early_reader.refresh() == 1 and (early_reader.lookup(IDS) == rows).all()
    with pytest.raises(embank.DeltaMismatch, match="another copy of the cluster") as refused:
        reader.apply(tmp_path / "fork/delta-000001.json")
    assert refused.value.reason == "foreign" and (reader.lookup(IDS) == original).all()


def test_a_cluster_that_was_only_restarted_goes_on_with_changes(tmp_path: Path) -> None:
    saved, served = tmp_path / "saved", tmp_path / "served"
    for run, steps in enumerate([range(20), [20], [21]]):
        with start(tmp_path / "data") as client:
            rows = train(client, steps, 1.0)
            checkpoint = client.checkpoint(saved)
            client.export("ads", served, since=served if run else None)
    assert checkpoint.bytes_written < 0.1 * checkpoint.bytes
    assert (restored(saved) == rows).all() and (embank.serving.Reader(served).lookup(IDS) == rows).all()


def test_files_from_before_logs_had_marks_are_read_and_built_upon(tmp_path: Path) -> None:
    """The archive was made at commit 5dff9c7, and has the folder of a local cluster with two shards.

    That checkpointed and exported 40 rows, deleted one and updated four, and did both again.
    """
    shutil.unpack_archive(Path(__file__).with_name("protocol-4.zip"), tmp_path)
    saved, served = tmp_path / "saved", tmp_path / "served"
    rows = np.zeros((len(IDS), 2), np.float32)
    rows[:40] = -1
    assert (restored(saved, 1) == rows).all()
    rows[0], rows[1:5] = 0, -3
    reader = embank.serving.Reader(served)
    assert (restored(saved, 2) == rows).all() and (reader.lookup(IDS) == rows).all()

    with start(tmp_path / "data") as client:
        rows[40:60] = -5
        assert (train(client, [2], 5.0) == rows).all()
        added = client.checkpoint(saved)
        assert client.export("ads", served, since=served) == 20
    assert added.bytes == added.bytes_written  # The rows of the older files carry no ages.
    assert embank.prune_checkpoints(saved, keep=1) == [1, 2]
    assert (restored(saved) == rows).all()
    assert reader.refresh() == 1 and (reader.lookup(IDS) == rows).all()
