"""Every byte of a file and every rank's share is imported, or the import is refused."""

import json

import numpy as np
import pytest
from safetensors.numpy import save, save_file
from trained import IDS, train

import embank
from harness import NO_CACHE

WEIGHTS = np.ones((10, 4), np.float32)


@pytest.fixture(scope="module")
def client():
    with embank.local(shards=2, cache=NO_CACHE) as client:
        yield client


@pytest.fixture
def imported(client, name):
    def count_rows(url, **choice):
        client.import_table(name, str(url), optimizer=embank.Sgd(0.1), **choice)
        return client.table_stats(name)[0]

    return count_rows


def part(number):
    return save({"ids": np.arange(10) + 10 * number, "weights": WEIGHTS})


def write(folder, *names, ending=".safetensors"):
    for number, name in enumerate(names):
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / f"{name}{ending}").write_bytes(part(number))


def test_a_file_that_is_longer_than_its_header_says_is_damaged(imported, tmp_path):
    (tmp_path / "joined.safetensors").write_bytes(part(0) + part(1))
    with pytest.raises(embank.FileDamaged, match="longer than its header"):
        imported(tmp_path / "joined.safetensors")


@pytest.mark.parametrize("dtype", [np.float32, np.float16])
def test_ids_as_floats_demand_a_choice_and_a_bias_does_not(imported, tmp_path, dtype):
    file = tmp_path / "items.safetensors"
    save_file({"keys": np.arange(500, 510, dtype=dtype), "weights": WEIGHTS}, file)
    with pytest.raises(ValueError, match='"keys", which may hold the ids'):
        imported(file)
    save_file({"bias": np.linspace(0, 2, 10, dtype=dtype), "weights": WEIGHTS}, file)
    assert imported(file) == 10


def test_a_models_shards_are_not_joined_and_its_index_finds_the_tensor(imported, tmp_path):
    files = {"users": "model-00001-of-00002.safetensors", "items": "model-00002-of-00002.safetensors"}
    for (tensor, file), rows in zip(files.items(), [10, 7], strict=True):
        save_file({tensor: WEIGHTS[:rows]}, tmp_path / file)
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": files}))
    with pytest.raises(ValueError, match="name one with --tensor"):
        imported(tmp_path, ids=False)
    with pytest.raises(ValueError, match="not parts of one table"):
        imported(tmp_path, ids=False, parts=list(files.values()))
    assert imported(tmp_path, tensor="items") == 7
    assert imported(tmp_path / files["users"], overwrite=True) == 10


def test_two_kinds_of_export_never_share_a_folder(client, imported, tmp_path):
    train(client, 1, IDS[:100], "ads")
    client.export("ads", tmp_path / "served")
    client.export_parts("ads", str(tmp_path / "state"))
    for export, folder in (client.export, "state"), (client.export_parts, "served"):
        with pytest.raises(embank.Error, match="export to an empty folder"):
            export("ads", str(tmp_path / folder))
    for file in (tmp_path / "state").iterdir():
        file.rename(tmp_path / "served" / file.name)
    with pytest.raises(ValueError, match="two exports"):
        imported(tmp_path / "served")


@pytest.mark.parametrize("second", ["has not flushed", "has added more since", "has not begun its part"])
def test_finish_misses_the_receipt_of_a_rank_whose_rows_are_not_sent(client, name, tmp_path, second):
    table = embank.TableInfo(name, 4, embank.Sgd(0.1), embank.Zeros(), embank.Staleness())
    importing = client.begin_import([table])
    other, receipts = client.join_import(importing.ticket), []
    write(tmp_path, "part-0", "part-1")
    importing.add(
        name,
        tmp_path,
        parts="part-{0..1}.safetensors",
        part=(0, 2 if second == "has not begun its part" else 1),
    )
    if second == "has added more since":
        other.add(name, WEIGHTS, ids=range(200, 210))
        receipts.append(other.flush())
    if second != "has not begun its part":
        other.add(name, WEIGHTS, ids=range(100, 110))
    with pytest.raises(ValueError, match="give every process's last"):
        importing.finish([importing.flush(), *receipts])
    assert name not in [it.name for it in client.tables()]


def test_a_changed_index_of_a_part_is_refused_and_one_of_0_3_is_read(client, name, tmp_path):
    client.table(name, 4, optimizer=embank.Sgd(lr=1.25)).overwrite(np.arange(10), WEIGHTS)
    client.export_parts(name, tmp_path)
    text = (index := next(tmp_path.glob("*.json"))).read_text()
    index.write_text(text.replace("1.25", "9.25"))
    with pytest.raises(embank.FileDamaged, match="checksum"):
        client.import_table(f"{name}.copy", tmp_path)
    earlier = {key: it for key, it in json.loads(text).items() if key != "checksum"}
    index.write_text(json.dumps(earlier | {"format": 1}))
    client.import_table(f"{name}.copy", tmp_path)
    assert client.table(f"{name}.copy").optimizer.lr == 1.25


@pytest.mark.parametrize("storage", ["f32", "int16"])
def test_a_restarted_rank_may_add_its_ids_again_only_with_the_same_rows(client, name, storage):
    info = client.table(name, 4, storage=storage).info

    def import_twice(second):
        importing = client.begin_import([info], overwrite=True)
        for weights in WEIGHTS, second:
            (rank := client.join_import(importing.ticket)).add(name, weights)
            receipt = rank.flush()
        return importing.finish([receipt])

    with pytest.raises(ValueError, match="twice with different rows"):
        import_twice(2 * WEIGHTS)
    assert import_twice(WEIGHTS) == {name: 10}
