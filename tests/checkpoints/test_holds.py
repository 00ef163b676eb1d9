"""No prune takes a checkpoint that somebody may be about to restore, or is restoring."""

import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from trained import IDS, contents, train

import embank
import embank.torch
from embank.serving import Reader
from harness import NO_CACHE, run_embank
from harness.faulty_s3 import FaultyS3
from harness.process import PATIENCE_S


@pytest.fixture
def client():
    with embank.local(shards=1, cache=NO_CACHE) as client:
        for name in "ads", "other":
            train(client, 1, IDS[:100], name)
        yield client


def save_ads(client, url):
    embank.torch.save_tables(embank.torch.Embedding(client.table("ads")), str(url))


def end_holds(url):
    for hold in url.glob("restoring-*"):
        hold.unlink()


def left_by_a_timer(client, url):
    client.checkpoint(url)
    embank.prune_checkpoints(url, keep=1)
    return [it.id for it in embank.list_checkpoints(url)]


def test_the_last_checkpoint_before_each_drop_of_a_day_stays(client, tmp_path):
    for _ in range(3):
        last = client.checkpoint(tmp_path).id
        client.drop_table("ads")
        train(client, 2, IDS[:100], "ads")
        assert last in left_by_a_timer(client, tmp_path)


@pytest.mark.parametrize("way", ["import", "two imports", "restore"])
def test_it_stays_whatever_makes_the_table_anew(client, tmp_path, way):
    client.export("ads", tmp_path / "export")
    client.checkpoint(tmp_path / "first")
    for _ in range(3):
        last = client.checkpoint(tmp_path / "timer").id
        client.drop_table("ads")
        if way == "restore":
            client.restore(tmp_path / "first", tables=["ads"])
        for _ in range({"import": 1, "two imports": 2}.get(way, 0)):
            client.import_table("ads", tmp_path / "export", overwrite=True)
        assert last in left_by_a_timer(client, tmp_path / "timer")


def test_a_dropped_tables_checkpoint_stays_though_a_jobs_save_has_followed_it(client, tmp_path):
    client.checkpoint(tmp_path)
    save_ads(client, tmp_path)
    end_holds(tmp_path)
    (tmp_path / "saved-tables-2").unlink()
    client.drop_table("other")
    assert left_by_a_timer(client, tmp_path) == [1, 3]


def test_all_that_is_in_force_of_another_cluster_stays(client, tmp_path):
    client.checkpoint(tmp_path)
    save_ads(client, tmp_path)
    end_holds(tmp_path)
    with embank.local(shards=1, cache=NO_CACHE) as second:
        train(second, 2, IDS[:100], "ads")
        assert left_by_a_timer(second, tmp_path) == [1, 2, 3]


def test_a_release_that_knows_no_partial_checkpoints_cannot_take_one_for_whole(client, tmp_path):
    client.checkpoint(tmp_path)
    save_ads(client, tmp_path)
    # Release 0.2 reads up to format 4, and 0.3.0 up to 5.
    assert [json.loads(it.read_text())["format"] for it in sorted(tmp_path.glob("checkpoint-*"))] == [3, 5]


def test_a_prune_spares_a_checkpoint_whose_restore_began_during_its_first_removal(client, monkeypatch):
    url, saved = "s3://models/saved", contents(client, "ads")
    is_removing, is_reading, has_pruned = (threading.Event() for _ in range(3))
    with FaultyS3() as s3, ThreadPoolExecutor() as pool:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        client.checkpoint(url)
        train(client, 2, IDS[:100], "ads")
        client.checkpoint(url, full=True)

        def dawdle(method, key, query, body):
            if "delete" in query and b"checkpoint-" in body:
                is_removing.set()
                is_reading.wait(PATIENCE_S)
            elif method == "GET" and key.endswith(".rows") and is_removing.is_set():
                is_reading.set()
                has_pruned.wait(PATIENCE_S)

        s3.answer = dawdle
        prune = pool.submit(embank.prune_checkpoints, url, keep=1)
        prune.add_done_callback(lambda _: has_pruned.set())
        assert is_removing.wait(PATIENCE_S)
        client.restore(url, checkpoint=1, overwrite=True)
        prune.result()
        assert contents(client, "ads") == saved
        assert [it.id for it in embank.list_checkpoints(url)] == [1, 2]
        s3.shutdown()


def test_imports_and_restores_in_turn_share_one_hold(client, tmp_path):
    client.export("ads", tmp_path / "export")
    for _ in range(4):
        client.import_table("ads", tmp_path / "export", overwrite=True)
        client.checkpoint(tmp_path / "job")
        client.restore(tmp_path / "job", tables=["ads"], overwrite=True)
        left = left_by_a_timer(client, tmp_path / "timer")
    assert left == [1, 4]


def test_a_reader_of_a_save_outlasts_the_next_saves_prune(client, monkeypatch):
    store, url, is_first = FaultyS3(), "s3://bucket/run", threading.Lock()
    for name, value in store.env.items():
        monkeypatch.setenv(name, value)
    client.checkpoint(url)
    rows = client.table("ads").read(IDS[:100])[0]

    def prune_first(method, key, query, body):
        if method == "GET" and key.endswith(".rows") and is_first.acquire(blocking=False):
            train(client, 2, IDS[:100], "ads")
            client.checkpoint(url, full=True)
            embank.prune_checkpoints(url, keep=1)

    store.answer = prune_first
    assert (Reader(url, table="ads").lookup(IDS[:100]) == rows).all() and is_first.locked()
    assert len(left_by_a_timer(client, url)) == 1
    store.shutdown()


def test_a_prune_takes_a_killed_writers_old_draft(client, tmp_path):
    old, new, foreign = (tmp_path / f"checkpoint-000001.json.{it}.draft" for it in ["a" * 16, "b" * 16, "my"])
    for path in old, new, foreign:
        path.touch()
    for path in old, foreign:
        os.utime(path, (0, 0))
    left_by_a_timer(client, tmp_path)
    assert set(tmp_path.glob("*.draft")) == {new, foreign}


def test_a_restore_from_a_saves_folder_says_where_the_rows_are(client, tmp_path):
    embank.torch.save(tmp_path, {"model": embank.torch.Embedding(client.table("ads"))})
    assert f"{tmp_path}/tables" in run_embank("restore", client.address, tmp_path).stderr


@pytest.mark.parametrize("has_notes", [True, False])
def test_a_prune_of_a_tables_url_keeps_the_save_that_a_job_went_back_to(client, tmp_path, has_notes):
    run, rows = tmp_path / "run", str(tmp_path / "rows")
    state = {"model": embank.torch.Embedding(client.table("ads"))}

    def save_and_prune(keep):
        embank.torch.save(run, state, keep=3, tables_url=rows)
        embank.prune_checkpoints(rows, keep=keep)
        return [it.id for it in embank.list_checkpoints(rows)]

    for _ in range(3):
        save_and_prune(3)
    for note in () if has_notes else tmp_path.glob("rows/saved-*"):  # Release 0.3 wrote none.
        note.unlink()
    embank.torch.resume(run, state, tables="roll back", trains=["ads"])
    embank.torch.resume(embank.saves(run)[0], state, tables="roll back", trains=["ads"])
    embank.prune_checkpoints(rows, keep=1)
    embank.torch.resume(run, state, tables="roll back", trains=["ads"])
    assert save_and_prune(2) == [1, 3, 4]
    assert 1 not in save_and_prune(2) and not list(tmp_path.glob("rows/saved-1*"))


def test_a_reader_does_not_wait_for_a_store_that_takes_no_hold(client, monkeypatch):
    store, url, has_read, answered = FaultyS3(), "s3://bucket/run", threading.Event(), []
    for name, value in store.env.items():
        monkeypatch.setenv(name, value)
    client.checkpoint(url)
    store.fault = lambda method, *_: answered.append(has_read.wait(25)) or 403 if method == "PUT" else None
    assert Reader(url, table="ads").rows == 100 and not answered
    has_read.set()
    store.shutdown()


def test_a_hold_ages_by_the_stores_clock(monkeypatch):
    with FaultyS3() as store, embank.local(shards=1) as client:

        class Handler:
            server = store

        def answer(method, key, query, body):
            if "list-type" in query:  # This store's clock is years behind.
                with store.lock:
                    listing = store.RequestHandlerClass.carry_out(Handler, key, query, body)[1]
                return 200, listing.replace(b">2100-", b">2000-"), {}

        for name, value in store.env.items():
            monkeypatch.setenv(name, value)
        client.table("ads", 2)
        for _ in range(2):
            client.checkpoint("s3://bucket/run")
        store.objects["run/restoring-000001-00000002.0123abcd"], store.answer = b"", answer
        assert embank.prune_checkpoints("s3://bucket/run", keep=1) == []
        store.shutdown()


@pytest.mark.parametrize("source", ["its own URL", "another"])
def test_a_whole_restore_from_the_wrong_url_leaves_the_last_good_checkpoint(client, tmp_path, source):
    client.checkpoint(tmp_path / "another")
    train(client, 2, IDS[:100])
    client.checkpoint(url := tmp_path / "its own URL")
    client.restore(tmp_path / source, overwrite=True)
    train(client, 3, IDS[:100])
    client.checkpoint(url)
    assert embank.prune_checkpoints(url, keep=1) == ([] if source == "another" else [1])
