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
