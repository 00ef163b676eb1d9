"""An import reads one file, the files of an index, or the parts that its caller lists."""

import json

import numpy as np
import pytest
from safetensors.numpy import save, save_file

import embank
from harness import NO_CACHE, run_embank
from harness.faulty_s3 import FaultyS3

ROWS = 3


@pytest.fixture(scope="module")
def client():
    with embank.local(shards=2, cache=NO_CACHE) as client:
        yield client


@pytest.fixture
def imported(client, name):
    def first_column(url, ids_from=0, **choice):
        count = client.import_table(name, str(url), optimizer=embank.Sgd(0.1), overwrite=True, **choice)
        return client.read_rows(name, np.arange(count) + ids_from)[0][:, 0].tolist()

    return first_column


def part(number, metadata=None):
    """Each row holds its own place in the table."""
    return save({"weights": np.arange(ROWS, dtype="f")[:, None] + ROWS * number}, metadata)


def write(folder, names):
    for number, name in enumerate(names):
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_bytes(part(number))
    return list(range(ROWS * len(names)))


def write_shard(file, number, column=0):
    """The header is as `HuggingFaceStorageWriter(save_distributed=True)` writes it."""
    places = {"weights": {"saved_offsets": [ROWS * number, column]}}
    file.write_bytes(part(number, {"DCP_SHARDING_INFO": json.dumps(places), "format": "pt"}))


@pytest.mark.parametrize("count", [1, 2, 12])
def test_a_folder_with_no_index_is_refused_with_what_it_holds(imported, tmp_path, count):
    write(tmp_path, names := [f"part-{it:02}.safetensors" for it in range(count)])
    (tmp_path / "index.json").write_text(json.dumps({"files": names}))
    with pytest.raises(ValueError, match=f"has no index.*{names[-1]}.*--parts"):
        imported(tmp_path, ids=False)


@pytest.mark.parametrize(
    ("parts", "names"),
    [
        ("p{0..11}", [f"p{it}" for it in range(12)]),
        ("p{008..011}-of-4", [f"p{it:03}-of-4" for it in range(8, 12)]),
        ("host{0..1}/p{1..2}", ["host0/p1", "host0/p2", "host1/p1", "host1/p2"]),
        (["d202601{30..31}", "d20260201"], ["d20260130", "d20260131", "d20260201"]),
        (["third", "größe {a} [b]", "first"], ["third", "größe {a} [b]", "first"]),
    ],
)
def test_the_list_gives_the_files_and_their_order(imported, tmp_path, parts, names):
    places = write(tmp_path, names)
    (tmp_path / "unlisted.safetensors").write_bytes(part(99))
    (tmp_path / "index.json").write_text("{}")
    assert imported(tmp_path, parts=parts, ids=False) == places


@pytest.mark.parametrize("missing", ["p0", "p1", "p2"])
def test_a_missing_part_leaves_no_table(client, name, imported, tmp_path, missing):
    write(tmp_path, ["p0", "p1", "p2"])
    (tmp_path / missing).unlink()
    with pytest.raises(embank.FileMissing, match=missing):
        imported(tmp_path, parts="p{0..2}", ids=False)
    assert name not in [it.name for it in client.tables()]


@pytest.mark.parametrize(
    ("parts", "cause"),
    [
        ("p*", "could hide a missing part"),
        ("p{1..0}", "counts down"),
        (["p{0..1}", "p1"], '"p1" twice'),
        ([], "is empty"),
        ("p{0..99999}{0..99999}", "limit of 1000000"),
        (f"p{{0..{2**64 - 1}}}", "limit of 1000000"),
    ],
)
def test_a_bad_list_is_refused(imported, tmp_path, parts, cause):
    write(tmp_path, ["p0", "p1"])
    with pytest.raises(ValueError, match=cause):
        imported(tmp_path, parts=parts, ids=False)


def test_the_command_takes_the_list(client, name, tmp_path):
    places = write(tmp_path, ["b0", "b1", "a"])
    flags = ["--parts", "b{0..1}", "--parts", "a", "--no-ids", "--optimizer", "sgd", "--lr", "1"]
    assert run_embank("import", client.address, name, tmp_path, *flags).returncode == 0
    assert client.read_rows(name, places)[0][:, 0].tolist() == places


def test_the_parts_may_be_on_s3(imported, monkeypatch):
    with FaultyS3() as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        s3.objects = {"in/p0.safetensors": part(0), "in/host-b/p1.safetensors": part(1)}
        with pytest.raises(ValueError, match="host-b"):
            imported("s3://models/in")
        parts = ["p0.safetensors", "host-b/p1.safetensors"]
        assert imported("s3://models/in", parts=parts, ids=False) == list(range(6))
        s3.shutdown()


def test_pytorchs_shards_go_where_their_headers_say(imported, tmp_path):
    for number in range(3):
        write_shard(tmp_path / f"s{number}.safetensors", number)
    assert imported(tmp_path / "s1.safetensors", ids_from=3) == [3, 4, 5]
    assert imported(tmp_path, parts=["s2.safetensors", "s{0..1}.safetensors"]) == list(range(9))


def test_shards_of_columns_and_mixed_parts_are_refused(imported, tmp_path):
    write_shard(tmp_path / "left", 0)
    write_shard(tmp_path / "right", 0, column=1)
    save_file({"weights": np.ones((3, 1), "f")}, tmp_path / "plain")
    with pytest.raises(ValueError, match="only shards of whole rows"):
        imported(tmp_path, parts=["left", "right"])
    with pytest.raises(ValueError, match="not parts of one table"):
        imported(tmp_path, parts=["plain", "left"], ids=False)
