"""Versions, as a reader in this process sees them."""

import json
import os
import shutil
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from published import DIMS, IDS, Model

import embank
from embank.serving import Reader, publish
from harness import NO_CACHE, S3, Cluster
from harness.faulty_s3 import FaultyS3


def manifest(model):
    return json.loads((model.url / f"version-{model.latest:08}.json").read_text())


def size_of(folder):
    return sum(it.stat().st_size for it in folder.glob("files/*"))


def test_readers_that_keep_up_fall_behind_or_start_late_agree_and_the_folder_stays_small(model):
    model.publish(share=1)
    prompt, slow, whole = Reader(model.url), Reader(model.url), size_of(model.url)
    for turn in range(2, 90):
        model.publish(share=0.001 if turn < 45 else 0.1, keep=3)
        assert prompt.refresh() == 1 and prompt.versions == [model[turn - 1], model[turn]]
        model.check(prompt)
        if turn % 11 == 0:
            assert slow.refresh() == 1 and slow.step == 10 * turn
            for reader in slow, Reader(model.url):
                model.check(reader)
                assert reader.rows == sum(model.client.table_stats(name)[0] for name in DIMS)
        assert max(map(len, manifest(model)["shards"])) <= 32
        assert size_of(model.url) < 4.5 * whole and len(list(model.url.glob("*.json"))) <= 3
    assert prompt.refresh() == 0 and prompt.tables == DIMS


def test_a_version_has_only_the_changed_rows_and_by_default_as_int8(model):
    model.train(share=1)
    publish(model.url, model.tables)
    whole, ads = size_of(model.url), model.tables[0]
    ads.update(IDS[:100], np.ones((100, 8), np.float32))
    publish(model.url, model.tables)
    assert 100 * (8 + 4 + 8) <= size_of(model.url) - whole < 100 * (8 + 4 + 8) + 300
    served, exact = Reader(model.url, table="ads").lookup(IDS), ads.read(IDS)[0]
    assert (abs(served - exact) <= 0.004 * abs(exact).max(1, keepdims=True)).all()


def test_a_part_or_some_ids_are_all_that_a_reader_holds_or_answers_for(model):
    model.publish(share=1)
    parts = [Reader(model.url, table="ads", part=(it, 4)) for it in range(4)]
    some = Reader(model.url, ids={"users": IDS[:50]})
    rows = model.rows[model.publish(share=0.5)]
    for reader in parts:
        reader.refresh()
        own = reader.covers(IDS)
        assert 0.2 < own.mean() < 0.3 and reader.lookup(IDS[own]).tobytes() == rows["ads"][own].tobytes()
    assert sum(it.rows for it in parts) == model.client.table_stats("ads")[0]
    assert (
        some.refresh() and some.rows <= 50 and some.lookup(IDS[:50]).tobytes() == rows["users"][:50].tobytes()
    )
    for reader in parts[0], some:
        with pytest.raises(ValueError, match="outside the ids or the part"):
            reader.lookup(IDS)


@pytest.mark.parametrize("harm", ["flip", "swap", "remove"])
def test_a_version_that_fails_halfway_leaves_the_held_ones_whole(model, harm):
    model.publish(share=1)
    reader = Reader(model.url)
    model.publish()
    path, other = (model.url / chain[-1]["file"]["name"] for chain in manifest(model)["shards"][-2:])
    sound = path.read_bytes()
    path.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]) if harm == "flip" else other.read_bytes())
    if harm == "remove":
        path.unlink()
    with pytest.raises(embank.FileError, match=path.name):
        reader.refresh()
    assert reader.versions == [model[1]]
    model.check(reader)

    model.publish(full=harm != "remove")
    assert reader.refresh() and reader.versions == [model[1], model[3]]
    model.check(reader)


def test_a_reader_goes_on_through_a_restore_another_set_of_tables_and_an_emptied_folder(model):
    model.publish(share=0.5)
    reader, checkpoints = Reader(model.url), model.url.with_name("checkpoints")
    model.client.checkpoint(checkpoints)

    def follow(versions, **options):
        model.publish(**options)
        assert reader.refresh() and list(map(model.place_of, reader.versions)) == versions
        model.check(reader)

    follow([1, 2], share=0.6)
    model.client.restore(checkpoints, tables=list(DIMS), overwrite=True)
    model.tables = [model.client.table(name) for name in DIMS]
    follow([2, 3])
    model.tables[1] = model.client.table("items", 5)
    follow([3, 4])
    shutil.rmtree(model.url)
    follow([4, 5])


@pytest.mark.parametrize("is_whole_folder_older", [False, True])
def test_the_number_of_a_lost_version_is_not_used_again(model, is_whole_folder_older):
    for share in 1, 0.1:
        model.publish(share)
    reader, marks = Reader(model.url), model.url.glob("*.taken") if is_whole_folder_older else ()
    for path in model.url / f"version-{model[2]}.json", *model.url.glob(f"files/{model[2]}-*"), *marks:
        path.unlink()
    assert model.publish() > model[2] and reader.refresh() == 1 and reader.versions == [model[2], model[3]]
    model.check(reader)


def test_versions_and_an_export_do_not_share_a_url(model):
    model.publish()
    model.client.export("ads", exported := model.url.with_name("exported"))
    with pytest.raises(ValueError, match="has an export"):
        publish(exported, model.tables)
    with pytest.raises(embank.Error, match="already has version"):
        model.client.export("ads", model.url)
    shutil.copytree(exported, model.url, dirs_exist_ok=True)
    model.check(Reader(model.url))


def test_a_reader_that_finds_only_checkpoints_takes_the_versions_that_come(model):
    model.client.checkpoint(model.url)
    reader = Reader(model.url)
    assert reader.refresh() == 0 and model.publish() and reader.refresh() == 1
    model.check(reader)


def test_a_version_shrinks_with_its_tables(model):
    ids = np.arange(10_000, 110_000)
    model.tables[0].update(ids, np.ones((len(ids), 8), np.float32))
    model.publish(share=1)
    model.tables[0].delete(ids)
    model.publish(keep=1)
    assert size_of(model.url) < 3 * len(IDS) * sum(8 + 4 * dim for dim in DIMS.values())
    model.check(Reader(model.url))


def test_a_version_that_finds_no_room_makes_some_for_the_next(tmp_path, monkeypatch):
    store = FaultyS3()
    for name, value in store.env.items():
        monkeypatch.setenv(name, value)
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        model = Model(client, "s3://models/ads")
        for _ in range(3):
            model.publish(share=1, full=True)
        store.objects[f"ads/files/{model.latest + 1}-0badc0de-00000-0000.rows"] = b"a killed publisher's"
        store.fault = lambda method, key, stage: (
            403 if method in ("PUT", "POST") and "files/" in key else None
        )
        with pytest.raises(embank.FileError):
            model.publish(keep=1)
        assert all(str(model[3]) in it for it in store.objects)
        model.check(Reader(model.url))
    store.shutdown()


def test_dense_weights_keep_their_types_and_shapes(model):
    dense = {
        "a.b": np.arange(6.0).reshape(2, 3).T,
        "count": np.int64(7),
        "mask": [True],
        "none": np.ones((0, 2), ">f2"),
    }
    publish(model.url, model.tables, dense)
    for name, it in Reader(model.url).dense().items():
        given = np.asarray(dense.pop(name))
        assert it.dtype.name == given.dtype.name and it.shape == given.shape and (it == given).all()
    assert not dense


def test_bad_arguments_are_refused_and_write_nothing(model, tmp_path):
    for options in {"dtype": "int4"}, {"keep": 0}, {"step": -1}:
        with pytest.raises(ValueError, match=next(iter(options))):
            publish(model.url, model.tables, **options)
    for arguments in ([],), (["ads"],), (model.tables, {"text": "words"}):
        with pytest.raises(TypeError):
            publish(model.url, *arguments)
    with pytest.raises(embank.FileError, match="checkpoint-root"):
        publish(tmp_path / "elsewhere", model.tables)
    model.tables[0].overwrite([1], [[1e6] * 8])
    with pytest.raises(embank.Error, match="too large for f16"):
        publish(model.url, model.tables, dtype="f16")
    assert not list(model.url.glob("*.json")) and not (tmp_path / "elsewhere").exists()

    model.publish()
    for options, complaint in ({"table": "nope"}, "no table"), ({"part": (4, 4)}, "counted from 0"):
        with pytest.raises(ValueError, match=complaint):
            Reader(model.url, **options)
    for options, complaint in ({}, "name a table"), ({"table": "ads", "version": 2}, "not held"):
        with pytest.raises(ValueError, match=complaint):
            Reader(model.url).lookup([1], **options)


def test_the_workers_token_is_enough_only_where_the_servers_write(tmp_path):
    env = {"EMBANK_TOKEN": "operator", "EMBANK_WORKER_TOKEN": "worker", "EMBANK_READER_TOKEN": "reader"}
    for allowed, denied, flags in (
        ("worker", "reader", ["--checkpoint-root", tmp_path]),
        ("operator", "worker", []),
    ):
        with Cluster(tmp_path / allowed, servers=1, shards=2, server_flags=flags, env=env) as cluster:
            with embank.connect(cluster.address, token="operator") as client:
                Model(client, None).train()
            with embank.connect(cluster.address, token=denied) as client, pytest.raises(embank.Denied):
                publish(cluster.folder / "served", [client.table("ads")])
            with embank.connect(cluster.address, token=allowed) as client:
                assert publish(cluster.folder / "served", [ads := client.table("ads")], dtype="f32")
                assert (Reader(cluster.folder / "served").lookup(IDS) == ads.read(IDS)[0]).all()


def test_versions_on_s3(tmp_path, monkeypatch):
    with S3(tmp_path / "s3") as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        with (
            Cluster(
                tmp_path, servers=1, shards=2, server_flags=["--checkpoint-root", "s3://models"]
            ) as cluster,
            embank.connect(cluster.address, cache=NO_CACHE) as client,
        ):
            model = Model(client, "s3://models/ads")
            model.publish(share=1)
            reader = Reader(model.url)
            for _ in range(3):
                model.publish(keep=1)
                assert reader.refresh()
                model.check(reader)


def test_the_guides_way_to_erase_a_row_does(model):
    assert "`full=True, keep=1`" in (Path(__file__).parents[2] / "docs/guide/serving.md").read_text()
    secret = model.rng.standard_normal((1, 8), np.float32)
    model.tables[0].overwrite([123_456], secret)
    model.publish()
    model.tables[0].delete([123_456])
    model.publish(full=True, keep=1)
    assert not any(secret.tobytes() in it.read_bytes() for it in model.url.glob("files/*"))


def test_whoever_may_write_to_a_url_may_prune_what_the_servers_wrote(model):
    model.url.mkdir(parents=True)
    model.url.chmod(0o770)
    with suppress(OSError):  # Only root may.
        os.chown(model.url, 12345, 12345)
    model.publish()
    rights = [
        (it.st_mode & 0o770, it.st_uid, it.st_gid) for it in map(os.stat, [model.url, model.url / "files"])
    ]
    assert rights[0] == rights[1]
