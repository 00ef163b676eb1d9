"""Which names of parts show that one is missing."""

import random
import uuid

import numpy as np
import pytest
from safetensors.numpy import save_file

import embank


@pytest.fixture
def client():
    with embank.local() as client:
        yield client


def with_parts(folder, names):
    (folder := folder / "parts").mkdir()
    for at, name in enumerate(names):
        save_file(
            {"weights": np.ones((9, 4), "f"), "ids": np.arange(9) + 100 * at}, folder / f"{name}.safetensors"
        )
    return folder


@pytest.mark.parametrize("names", ["part-2 part-3 part-4", "rank0-part0 rank0-part1 rank1-part1"])
def test_a_count_that_begins_late_is_refused(client, tmp_path, names):
    with pytest.raises(ValueError, match="nothing comes before"):
        client.import_table("ads", with_parts(tmp_path, names.split()))


def test_the_digits_of_uuids_count_nothing(client, tmp_path):
    draw = random.Random(0)
    folder = with_parts(tmp_path, [uuid.UUID(int=draw.getrandbits(128)) for _ in range(200)])
    client.import_table("ads", folder, optimizer=embank.Sgd(0.1))
    assert client.table_stats("ads")[0] == 1800


@pytest.mark.parametrize("pattern", ["e{:07}", "ads-{:07}f", "3fa85f64-b{:09}", "part-{:08x}"])
def test_a_count_that_looks_like_a_hash_shows_its_gap(client, tmp_path, pattern):
    folder = with_parts(tmp_path, map(pattern.format, range(18)))
    client.import_table("whole", folder, optimizer=embank.Sgd(0.1))
    (folder / f"{pattern.format(11)}.safetensors").unlink()
    with pytest.raises(ValueError, match="follows"):
        client.import_table("ads", folder, optimizer=embank.Sgd(0.1))


def test_nor_do_those_of_uuids_that_begin_with_the_time(client, tmp_path):
    names = [f"01a2000{it}-7b3c-7d21-9f00-5c1e2d3f4a5b" for it in (1, 2, 4)]
    client.import_table("ads", with_parts(tmp_path, names), optimizer=embank.Sgd(0.1))


@pytest.mark.parametrize("pattern", ["rows-{:08x}", "rows-{:03x}"])
def test_hexadecimal_offsets_give_the_order(client, tmp_path, pattern):
    values = np.arange(176, dtype="f")[:, None]
    for first in range(0, 176, 16):
        save_file({"weights": values[first : first + 16]}, tmp_path / f"{pattern.format(first)}.safetensors")
    client.import_table("ads", tmp_path, ids=False, optimizer=embank.Sgd(0.1))
    assert (client.table("ads").read(np.arange(176))[0] == values).all()


def import_by_place(client, folder, names, rows=16):
    values = np.arange(rows * len(names), dtype="f")[:, None]
    for name, part in zip(names, np.split(values, len(names)), strict=True):
        save_file({"weights": part}, folder / f"{name}.safetensors")
    client.import_table("ads", folder, ids=False, optimizer=embank.Sgd(0.1), overwrite=True)
    assert (client.table("ads").read(np.arange(len(values)))[0] == values).all(), names


def test_common_names_give_the_order(client, tmp_path_factory):
    draw = random.Random(0)
    for name in (
        lambda i: f"part-{i + 1:05}-of-00012",
        lambda i: f"part-{i}",
        lambda i: f"größe{i}of12",
        lambda i: f"part-{i:05}-{uuid.UUID(int=draw.getrandbits(128))}-c000",
        lambda i: f"part-{i // 2:05}-{uuid.UUID(int=2**127 // 7)}-c{i % 2:03}",
        lambda i: f"rank{i // 4}-part{i % 4}",
        lambda i: f"rows_{16 * i}_{16 * i + 16}",
        lambda i: f"node{i // 4}-rank{i}",
        lambda i: f"rank{i // 4}part{i % 4}",
        lambda i: f"up-to-{16 * i + 15}",
        lambda i: f"rank{i}-rows-{16 * i + 1}-{16 * i + 16}",
        lambda i: f"rank{i // 2}-rows-{i % 2 * 16}-{i % 2 * 16 + 16}",
        lambda i: f"xa{chr(97 + i)}",
    ):
        import_by_place(client, tmp_path_factory.mktemp("parts"), list(map(name, range(12))))
    import_by_place(client, tmp_path_factory.mktemp("parts"), ["part-0-4c1e-b123", "part-1-49f0-a456"])


@pytest.mark.parametrize(
    "names", ["part-0-9366 part-1-1102", "part-0-4e97 part-1-4a15", "part-0-pid31207 part-1-pid4810"]
)
def test_a_hash_or_process_id_is_not_taken_for_a_count_with_gaps(client, tmp_path, names):
    import_by_place(client, tmp_path, names.split(), rows=5000)


@pytest.mark.parametrize("names", ["part-0-1000rows part-1-1000rows", "rank0_1000x64 rank1_1000x64"])
def test_a_count_and_a_size_are_not_taken_for_a_range(client, tmp_path, names):
    import_by_place(client, tmp_path, names.split(), rows=1000)


def test_a_total_is_not_taken_for_the_range_of_a_last_row(client, tmp_path):
    values = np.arange(201, dtype="f")[:, None]
    for rank, (first, end) in enumerate([(0, 100), (100, 200), (200, 201)]):
        name = f"rank{rank}-rows-{first}-{end}-total-201.safetensors"
        save_file({"weights": values[first:end]}, tmp_path / name)
    client.import_table("ads", tmp_path, ids=False, optimizer=embank.Sgd(0.1))
    assert (client.table("ads").read(np.arange(201))[0] == values).all()


def test_a_small_last_part_hides_no_gap(client, tmp_path):
    for rank, (first, end) in enumerate([(0, 1000), (2000, 3000), (3000, 3005)]):
        rows = {"weights": np.ones((end - first, 1), "f")}
        save_file(rows, tmp_path / f"rank{rank}-rows-{first}-{end}.safetensors")
    with pytest.raises(ValueError, match="rename them part-0"):
        client.import_table("ads", tmp_path, ids=False, optimizer=embank.Sgd(0.1))


@pytest.mark.parametrize(
    "names",
    [
        "first second third fourth",
        "part-I part-II part-III part-IV part-V part-VI part-VII part-VIII part-IX",
        "2b77c0de-part-0 1f3a9e41-part-1",
        "pid-48213 pid-1723",
        "part0-rank0 part1-rank0 part0-rank1 part1-rank1",
        "rows rows-more",
        "rank2-rows-0-16 rank0-rows-16-32 rank1-rows-32-48",
        "worker1-part-0 worker0-part-1",
        "rank2part0 rank0part1 rank1part2",
        "worker2f0 worker0f1 worker1f2",
        "rank0-rows-32-48 rank1-rows-0-16 rank2-rows-48-64",
        "rank0-rows-32-48 rank1-rows-16-32 rank2-rows-48-64",
        "rank0-rows-0-16 rank1-rows-32-48 rank2-rows-48-64",
        "rank0-32-48 rank1-0-16 rank2-48-64",
        "part-0-to-15 part-1-to-47",
        "rank0-rows-0-16 rank1-rows-70-86 rank2-rows-86-102",
        "rank0-rows-32-48 rank1-rows-48-64",
        "rank0-rows-0-16 rank1-rows-16-32 rank2-rows-30-46",
        "rank0-part3 rank1-part0 rank2-part1",
        "rank2-gpu-b-rows-0-16 rank0-gpu-a-rows-16-32 rank1-big-rows-32-48",
        " ".join(f"rows-0x{it << 16:08x}" for it in range(11)),
    ],
)
def test_parts_without_ids_are_refused_if_their_names_prove_no_order(client, tmp_path, names):
    with pytest.raises(ValueError, match="rename them part-0"):
        import_by_place(client, tmp_path, names.split())
