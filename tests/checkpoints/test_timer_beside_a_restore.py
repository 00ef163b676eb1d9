"""Checkpoints and prunes on a timer do not take away what a restore is bringing back."""

import os
import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from trained import IDS, contents, open_table, train

import embank
import embank.torch
from harness import NO_CACHE
from harness.faulty_s3 import FaultyS3
from harness.process import PATIENCE_S

URL = "s3://models/saved"


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[FaultyS3]:
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.fixture
def client() -> Iterator[embank.Client]:
    with embank.local(shards=1, cache=NO_CACHE) as client:
        train(client, 1, IDS[:100])
        yield client


@contextmanager
def restoring(s3: FaultyS3, client: embank.Client, **options: Any) -> Iterator[None]:
    """Holds a restore up at its first rows, and at the end sees it through."""
    is_stuck, is_over = threading.Event(), threading.Event()

    def fault(method: str, key: str, stage: str) -> None:
        if method == "GET" and key.endswith(".rows") and not is_stuck.is_set():
            is_stuck.set()
            is_over.wait()

    s3.fault = fault
    with embank.connect(client.address, cache=NO_CACHE) as operator, ThreadPoolExecutor() as pool:
        restore = pool.submit(operator.restore, URL, **options)
        try:
            assert is_stuck.wait(PATIENCE_S)
            yield
        finally:
            is_over.set()
        restore.result()


def test_a_checkpoint_waits_for_a_table_that_a_slow_restore_brings_back(
    s3: FaultyS3, client: embank.Client
) -> None:
    train(client, 1, IDS[:100], name="other")
    expected = contents(client)
    client.checkpoint(URL)
    client.drop_table("ads")
    with ThreadPoolExecutor() as pool, embank.connect(client.address, timeout=2) as impatient:
        with restoring(s3, client, tables=["ads"]):
            waiting = pool.submit(impatient.checkpoint, URL)
            train(client, 2, IDS[:100], name="other")
            assert not wait([waiting], timeout=5).done
        assert list(waiting.result().tables) == ["ads", "other"]
    assert contents(client) == expected
    s3.objects = {key: it for key, it in s3.objects.items() if "restoring" not in key}  # A day later.
    assert embank.prune_checkpoints(URL, keep=1) == [1]
    with embank.local(cache=NO_CACHE) as new:
        new.restore(URL)
        assert all(contents(new, it) == contents(client, it) for it in ("ads", "other"))
    client.drop_table("ads")
    assert list(client.checkpoint(URL).tables) == ["other"], "a table that is only dropped is left out"


def test_a_new_clusters_empty_checkpoint_does_not_follow_the_lost_ones(
    client: embank.Client, tmp_path: Path
) -> None:
    url, expected = tmp_path / "saved", contents(client)
    client.checkpoint(url)
    with embank.local(cache=NO_CACHE) as new:
        with pytest.raises(embank.Error, match="would have no table"):
            new.checkpoint(url)
        new.restore(url)
        assert contents(new) == expected
        assert new.checkpoint(url).tables == {"ads": 100}
    assert embank.prune_checkpoints(url, keep=1) == []
    for hold in url.glob("restoring-*"):
        os.utime(hold, (time.time() - 25 * 3600,) * 2)
    assert embank.prune_checkpoints(url, keep=1) == [1]


def test_a_prune_spares_the_checkpoint_that_is_being_restored(s3: FaultyS3, client: embank.Client) -> None:
    client.checkpoint(URL, full=True)
    expected = contents(client)
    train(client, 2, IDS[:100])
    with restoring(s3, client, checkpoint=1, overwrite=True):
        client.checkpoint(URL, full=True)
        client.checkpoint(URL, full=True)
        assert embank.prune_checkpoints(URL, keep=1) == [2]
    assert contents(client) == expected
    assert embank.prune_checkpoints(URL, keep=1) == [1]
    assert not [it for it in s3.objects if "restoring" in it]


@pytest.mark.parametrize("tables", [None, ["ads"]])
def test_also_right_after_another_restore_of_it_has_ended(
    s3: FaultyS3, client: embank.Client, tables: list[str] | None
) -> None:
    client.checkpoint(URL)
    client.checkpoint(URL, full=True)
    with restoring(s3, client, checkpoint=1, tables=tables, overwrite=True):
        client.restore(URL, checkpoint=1, tables=tables, overwrite=True)
        assert embank.prune_checkpoints(URL, keep=1) == []
    assert embank.prune_checkpoints(URL, keep=1) == [1]


@pytest.mark.parametrize("then", ["is repeated", "is a day ago"])
def test_a_prune_spares_it_after_a_failed_restore_until_that(
    client: embank.Client, tmp_path: Path, then: str
) -> None:
    url = tmp_path / "saved"
    client.checkpoint(url)
    [rows] = url.glob("rows/*")
    sound = rows.read_bytes()
    rows.write_bytes(b"?" + sound[1:])
    with pytest.raises(embank.FileDamaged):
        client.restore(url, overwrite=True)
    rows.write_bytes(sound)
    client.checkpoint(url, full=True)
    assert embank.prune_checkpoints(url, keep=1) == []
    if then == "is repeated":
        client.restore(url, checkpoint=1, overwrite=True)
    for hold in url.glob("restoring-*") if then == "is a day ago" else ():
        os.utime(hold, (time.time() - 25 * 3600,) * 2)
    assert embank.prune_checkpoints(url, keep=1) == [1]
    assert not list(url.glob("restoring-*"))


def test_a_restore_needs_no_right_to_write(s3: FaultyS3, client: embank.Client) -> None:
    client.checkpoint(URL)
    expected = contents(client)
    train(client, 2, IDS[:100])
    s3.fault = lambda method, *_: None if method in ("GET", "HEAD") else 403
    client.restore(URL, overwrite=True)
    assert contents(client) == expected


@pytest.mark.parametrize(
    "first",
    ["a part is restored", "a part is restored in place", "a trainer comes", "it imports", "it saves"],
)
def test_a_prune_spares_a_checkpoint_with_tables_that_are_yet_to_be_restored(
    client: embank.Client, tmp_path: Path, first: str
) -> None:
    train(client, 1, IDS[:100], name="other")
    url, expected = tmp_path / "saved", contents(client)
    client.checkpoint(url)
    with embank.local(cache=NO_CACHE) as new:
        target = client if first.endswith("in place") else new
        for table in target.tables():
            target.drop_table(table.name)
        if first.startswith("a part"):
            target.restore(url, tables=["other"])
        for name in () if first.startswith("a part") else ("ads", "other"):
            if first == "it imports":
                target.import_table(name, [[1.0]], optimizer=embank.Sgd(lr=1.0))
            else:
                open_table(target, name)
        if first == "it saves":
            embank.torch.save_tables(embank.torch.Embedding(target.table("ads")), url)
            (url / "saved-tables-2").unlink()
        else:
            target.checkpoint(url)
        target.checkpoint(url)
        assert embank.prune_checkpoints(url, keep=1) == [2]
        target.restore(url, checkpoint=1, tables=["ads"], overwrite=True)
        assert contents(target) == expected


@pytest.mark.parametrize("first", ["another URL is restored", "S3 refuses a read", "the latest is damaged"])
def test_and_whatever_else_has_happened_on_the_new_cluster(
    s3: FaultyS3, client: embank.Client, first: str
) -> None:
    client.checkpoint(URL)
    with embank.local(cache=NO_CACHE) as new:
        new.import_table("ads", [[1.0]], optimizer=embank.Sgd(lr=1.0))
        if first == "another URL is restored":
            new.checkpoint("s3://models/elsewhere")
            new.restore("s3://models/elsewhere", overwrite=True)
        elif first == "the latest is damaged":
            s3.objects["saved/checkpoint-000002.json"] = b"{"
        else:
            s3.fault = lambda method, key, _: 403 if method != "PUT" and key.endswith("01.json") else None
            with pytest.raises(embank.Error, match="move it away"):
                new.checkpoint(URL)
            s3.fault = lambda *_: None
        new.checkpoint(URL)
    assert 1 not in embank.prune_checkpoints(URL, keep=1)


@pytest.mark.parametrize("after_a_failed_restore", [False, True])
def test_an_import_after_a_drop_keeps_no_other_table_from_being_saved(
    s3: FaultyS3, client: embank.Client, after_a_failed_restore: bool
) -> None:
    train(client, 1, IDS[:100], name="other")
    client.export("ads", "s3://models/served")
    client.checkpoint(URL)
    if after_a_failed_restore:
        s3.fault = lambda method, key, _: 403 if method == "GET" and key.endswith(".rows") else None
        with pytest.raises(embank.Error):
            client.restore(URL, overwrite=True)
        s3.fault = lambda *_: None
        client.checkpoint(URL)
        client.restore(URL, overwrite=True)
    client.drop_table("ads")
    saved, lock = [], threading.Lock()

    def save_once_it_is_loading(method: str, key: str, stage: str) -> None:
        if key.endswith(".safetensors"):
            with lock, embank.connect(client.address) as timer:
                if not saved and any(it["loading"] for it in timer.status()["tables"]):
                    saved.append(None)
                    with suppress(embank.Error):
                        saved.append(list(timer.checkpoint(URL).tables))

    s3.fault = save_once_it_is_loading
    client.import_table("ads", "s3://models/served")
    assert saved == [None, ["other"]]
    assert embank.prune_checkpoints(URL, keep=1) == []


@pytest.mark.parametrize("then", ["stays away", "is made anew", "is made anew after a restore"])
def test_a_prune_spares_the_last_checkpoint_of_a_table_that_was_dropped_for_its_restore(
    client: embank.Client, tmp_path: Path, then: str
) -> None:
    train(client, 1, IDS[:100], name="other")
    url, expected = tmp_path / "saved", contents(client)
    client.checkpoint(url)
    if then.endswith("a restore"):
        client.restore(url, overwrite=True)
    client.drop_table("ads")
    if then.startswith("is made anew"):
        open_table(client)
    client.checkpoint(url)
    client.checkpoint(url)
    assert embank.prune_checkpoints(url, keep=1) == [2]
    client.restore(url, checkpoint=1, overwrite=True)
    assert contents(client) == expected


def test_the_guides_steps_erase_a_dropped_table(client: embank.Client, tmp_path: Path) -> None:
    row = np.array([[1.2345, 6.789, 3.3, 4.4]], np.float32)

    def copies() -> int:
        return sum(file.read_bytes().count(row.tobytes()) for file in tmp_path.rglob("*") if file.is_file())

    client.table("secret", 4).overwrite(IDS[:100], row.repeat(100, 0))
    client.checkpoint(tmp_path)
    client.drop_table("secret")
    client.checkpoint(tmp_path)
    assert copies() == 100
    client.checkpoint(tmp_path, full=True)
    for hold in tmp_path.glob("restoring-*"):
        hold.unlink()
    embank.prune_checkpoints(tmp_path, keep=1)
    assert copies() == 0


def test_a_roll_back_does_not_use_up_that_hold(client: embank.Client, tmp_path: Path) -> None:
    train(client, 1, IDS[:100], name="other")
    client.checkpoint(tmp_path)
    client.restore(tmp_path, tables=["ads"], overwrite=True)
    train(client, 2)
    latest = client.checkpoint(tmp_path).id
    client.drop_table("ads")
    open_table(client)
    client.checkpoint(tmp_path)
    assert latest not in embank.prune_checkpoints(tmp_path, keep=1)


@pytest.mark.parametrize("steps_since", [0, 200])
@pytest.mark.parametrize("full", [False, True])
def test_a_prune_spares_a_checkpoint_that_is_newer_than_the_clusters_disks(
    tmp_path: Path, steps_since: int, full: bool
) -> None:
    url = tmp_path / "saved"
    with embank.local(tmp_path / "new", shards=1, cache=NO_CACHE) as client:
        train(client, 1, IDS[:100])
        client.checkpoint(url)
    shutil.copytree(tmp_path / "new", tmp_path / "old", ignore=shutil.ignore_patterns("room"))
    with embank.local(tmp_path / "new", cache=NO_CACHE) as client:
        train(client, 2, IDS[:100])
        expected = contents(client)
        client.checkpoint(url, full=full)
    assert embank.prune_checkpoints(url, keep=1) == [1], "a restart holds nothing"
    with embank.local(tmp_path / "old", cache=NO_CACHE) as client:
        for seed in range(steps_since):
            train(client, seed, IDS[:100])
        client.checkpoint(url, full=full)
        client.checkpoint(url, full=full)
        assert embank.prune_checkpoints(url, keep=1) == [3]
        client.restore(url, checkpoint=2, overwrite=True)
        assert contents(client) == expected


@pytest.mark.parametrize(("way", "kept"), [("a timer", 2), ("save", 1)])
def test_checkpoints_do_not_pile_up_while_a_table_is_replaced_again_and_again(
    client: embank.Client, tmp_path: Path, way: str, kept: int
) -> None:
    model = embank.torch.Embedding(client.table("ads"))
    for _ in range(5):
        client.import_table("other", [[1.0]], optimizer=embank.Sgd(lr=1.0), overwrite=True)
        if way == "save":
            embank.torch.save(tmp_path, {"model": model})
        else:
            client.checkpoint(tmp_path / "tables")
            embank.prune_checkpoints(tmp_path / "tables", keep=1)
    assert len(embank.list_checkpoints(tmp_path / "tables")) == kept
    if way == "save":  # It has only the model's own table.
        client.checkpoint(tmp_path / "tables")
        embank.prune_checkpoints(tmp_path / "tables", keep=1)
    client.drop_table("other")
    client.checkpoint(tmp_path / "tables")
    assert embank.prune_checkpoints(tmp_path / "tables", keep=1) == []
