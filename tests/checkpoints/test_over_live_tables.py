"""A restore over a live table gives exactly the saved rows, and changes nothing if it fails."""

import re
import time
import zlib
from collections import Counter

import numpy as np
import pytest
import torch
from trained import DIM, IDS, contents, open_table, train

import embank
import embank.torch
from embank.serving import Reader
from harness import NO_CACHE, Cluster, wait_until
from harness.faulty_s3 import FaultyS3

URL = "s3://models/saved"


@pytest.fixture
def s3(monkeypatch):
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.fixture
def client():
    with embank.local(shards=3, cache=NO_CACHE) as client:
        yield client


def everything(client, name="ads"):
    """An id that has no row is at the start of some era, which no restore keeps."""
    (values, versions), state = client.table(name).read(IDS), client.read_rows(name, IDS)[1]
    arrays = values, np.where(versions % 2**36, versions, 0), *state.values()
    return [zlib.crc32(it) for it in arrays], client.table_stats(name), client.moments([name])


def roll_back(client, url, checkpoint=None):
    client.restore(url, checkpoint=checkpoint, tables=["ads"], overwrite=True)


def fail_while_loading(s3):
    reads = Counter()

    def fault(method, key, stage):
        reads[key] += (method, stage) == ("GET", "before") and key.endswith(".rows")
        return 403 if reads[key] > 1 else None

    s3.fault = fault


@pytest.mark.parametrize("way", ["direct", "relayed"])
def test_any_save_comes_back_whatever_has_happened_since_and_a_reader_follows_by_deltas(tmp_path, way):
    random, url, served = np.random.default_rng(len(way)), tmp_path / "saved", tmp_path / "served"
    flags = ["--checkpoint-root", tmp_path] if way == "direct" else []
    with (
        Cluster(tmp_path / "cluster", servers=2, shards=3, server_flags=flags) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        train(client, 0, IDS[:20_000])
        saves = {client.checkpoint(url).id: everything(client)}
        client.export("ads", served)
        reader = Reader(served)
        for turn in range(12):
            some = lambda: random.choice(IDS, random.choice([30, 3000, 18_000]), replace=False)  # noqa: E731
            for _ in range(2):
                train(client, turn, some())
                open_table(client).delete(some()[::4])
                if random.random() < 0.1:
                    open_table(client).reset_state()
                if random.random() < 0.5:
                    saves[client.checkpoint(url).id] = everything(client)
            roll_back(client, url, chosen := int(random.choice(list(saves))))
            if turn == 8:
                cluster.kill_all()
                cluster.start_all()
                client.export("ads", served := tmp_path / "served again")
                reader = Reader(served)
            assert everything(client) == saves[chosen]
            client.export("ads", served, since=served)
            reader.refresh()
            assert (reader.lookup(IDS).tobytes(), reader.rows) == (contents(client)[0], saves[chosen][1][0])


def test_the_delta_after_a_roll_back_has_all_rows_and_the_next_only_the_changed_ones(client, tmp_path):
    train(client, 0, IDS[:1000])
    client.checkpoint(tmp_path / "saved")
    train(client, 1, IDS[:100])
    client.checkpoint(tmp_path / "saved")
    train(client, 2, IDS[[*range(50, 150), *range(2000, 2030)]])
    client.export("ads", tmp_path)
    roll_back(client, tmp_path / "saved")
    assert client.export("ads", tmp_path, since=tmp_path) == 1000
    train(client, 3, IDS[:100])
    assert client.export("ads", tmp_path, since=tmp_path) == 100


def test_a_survivor_that_has_only_read_is_shut_out_although_no_row_has_changed(client, tmp_path):
    train(client, 0, IDS[:10])
    client.checkpoint(tmp_path)
    with embank.connect(client.address) as survivor:
        table = open_table(survivor)
        table.lookup(IDS[:10])
        roll_back(client, tmp_path)
        with pytest.raises((embank.TableDropped, embank.UpdatesLost)):
            table.update(IDS[:10], np.ones((10, DIM), np.float32))
            table.flush()
    assert client.table_stats("ads") == (10, 10)


def test_rows_that_were_imported_beside_the_saved_table_do_not_pass_for_unchanged(client, tmp_path):
    importing = client.begin_import([open_table(client).info], overwrite=True)
    importing.add("ads", np.ones((10, DIM), np.float32), ids=IDS[:10])
    importing.flush()
    client.drop_table("ads")
    train(client, 0, IDS[:10])
    client.checkpoint(tmp_path)
    expected = everything(client)
    importing.finish()
    roll_back(client, tmp_path)
    assert everything(client) == expected


def test_after_a_failure_the_table_is_as_it_was(s3, client):
    train(client, 0, IDS[:100])
    expected = everything(client)
    for seed in (1, 2):
        client.checkpoint(URL)
        train(client, seed, IDS[50:200])
    fail_while_loading(s3)
    before = everything(client)
    with pytest.raises(embank.FileError):
        roll_back(client, URL)
    s3.fault = lambda *_: None
    assert everything(client) == before and len(client.status()["tables"]) == 1
    roll_back(client, URL, 1)
    assert everything(client) == expected


def test_a_whole_restore_that_fails_stops_no_worker(s3, client):
    train(client, 0, IDS[:100])
    table = open_table(client)
    client.checkpoint(URL)
    fail_while_loading(s3)
    with pytest.raises(embank.FileError):
        client.restore(URL, overwrite=True)
    table.read(IDS[:100])
    s3.fault = lambda *_: None
    client.restore(URL, overwrite=True)
    with pytest.raises(embank.HistoryChanged):
        table.read(IDS[:100])


@pytest.mark.parametrize("decay", [0.0, 0.5])
def test_a_job_that_starts_again_finishes_its_roll_back_with_the_decay_that_it_names(s3, client, decay):
    def start(client, decay):
        model = embank.torch.Embedding(client.table("ads", 2, optimizer=embank.Sgd(1.0, weight_decay=decay)))
        return model, embank.torch.Optimizer(model)

    def step(model, optimizer):
        optimizer.zero_grad()
        model(torch.arange(5)).sum().backward()
        optimizer.step()
        optimizer.drain()
        return client.read_rows("ads", range(5))[0]

    with embank.connect(client.address) as first:
        job = start(first, 0.0)
        rows, saved = step(*job), embank.torch.save_tables(job[0], URL)
        step(*job)
        fail_while_loading(s3)
        with pytest.raises(embank.FileError):
            embank.torch.restore_tables(job[0], saved)
    s3.fault = lambda *_: None
    job = start(client, decay)
    embank.torch.restore_tables(job[0], saved)
    np.testing.assert_allclose(step(*job), rows * (1 - decay) - 1, rtol=1e-6)


@pytest.mark.parametrize("shards", [3, 4])
def test_a_copy_under_another_name_trains_as_its_source_and_can_be_saved_in_turn(client, tmp_path, shards):
    train(client, 0, IDS[:2000])
    client.checkpoint(tmp_path / "production")
    with embank.local(shards=shards, cache=NO_CACHE) as other:
        assert other.restore(tmp_path / "production", tables={"ads": "trial"}).tables == {"trial": 2000}
        train(other, 1, IDS[1000:3000], name="trial")
        other.checkpoint(tmp_path / "trial")
    train(client, 1, IDS[1000:3000])
    client.restore(tmp_path / "trial", tables=["trial"])
    assert everything(client, "trial")[:2] == everything(client)[:2]
    client.export("trial", tmp_path / "served")
    assert Reader(tmp_path / "served").lookup(IDS).tobytes() == contents(client)[0]


@pytest.mark.parametrize("name", ["ads", "trial"])
def test_min_updates_leaves_out_the_rarer_rows(client, tmp_path, name):
    for seed, rows in enumerate([3000, 200, 100]):
        train(client, seed, IDS[:rows])
        saved = client.checkpoint(tmp_path)
    frequent = open_table(client).read(IDS[:200])[0]
    assert client.restore(tmp_path, tables={"ads": name}, min_updates=2, overwrite=True).tables == {name: 200}
    assert np.array_equal(client.table(name).read(IDS[:200])[0], frequent)
    assert not client.moments([name])[0].follows(saved.moments["ads"])


@pytest.mark.parametrize("tables", [{"ads": "../up"}, {"ads": "one", "users": "one"}, {"nope": "ads"}])
def test_names_that_cannot_be_given_are_refused(client, tmp_path, tables):
    for name in ("ads", "users"):
        train(client, 0, IDS[:1], name=name)
    client.checkpoint(tmp_path)
    with pytest.raises(ValueError, match=r"name|no table"):
        client.restore(tmp_path, tables=tables)


def test_rows_get_back_their_saved_ages_whether_they_stayed_or_were_loaded(client, tmp_path):
    def update(ids):
        ids = [*ids, *range(100, 200)]  # So every shard knows that the table is still in training.
        client.table("ads", 1).update(ids, np.ones((len(ids), 1), np.float32))
        client.flush()

    def stored():
        return np.flatnonzero(client.read_rows("ads", range(4))[1]["sum"]).tolist()

    update([0, 1])
    time.sleep(9)
    update([2, 3])
    client.checkpoint(tmp_path)
    time.sleep(9)
    update([1, 3])
    roll_back(client, tmp_path)
    client.table("ads", retention=embank.Retention(ttl=7))
    wait_until(lambda: not {0, 1} & set(stored()), "the old rows expire")
    assert stored() == [2, 3]


def test_a_table_that_lies_partly_on_disk_goes_back_and_survives_a_restart(tmp_path):
    ids, flags = np.arange(200_000), ["--memory", "180MB", "--checkpoint-root", tmp_path]
    weights = np.random.default_rng(0).random((len(ids), 256), np.float32)
    with (
        Cluster(tmp_path / "cluster", servers=1, shards=2, server_flags=flags) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        client.import_table("ads", weights, optimizer=embank.Sgd(1.0))
        client.checkpoint(tmp_path / "saved")
        for some in np.array_split(ids[::5], 20):
            client.table("ads").update(some, weights[some])
        client.flush()
        metrics = cluster.get(cluster.servers[0], "/metrics")[1]
        assert re.search(r"^embank_shard_rows_on_disk.* [1-9]", metrics, re.MULTILINE)
        roll_back(client, tmp_path / "saved")
        cluster.kill_all()
        cluster.start_all()
        assert np.array_equal(client.read_rows("ads", ids)[0], weights)
