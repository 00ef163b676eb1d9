"""A reader that cannot see its location says that it is stale, and keeps its rows and its pin."""

import numpy as np
import pytest

import embank
from embank.serving import Reader, publish
from harness import NO_CACHE, run_embank


@pytest.fixture
def table():
    with embank.local(shards=1, cache=NO_CACHE) as client:
        yield client.table("ads", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros())


def step(table):
    table.update([7], -np.ones((1, 1), np.float32))
    table.flush()


@pytest.mark.parametrize("folder", ["has gone", "cannot be listed"])
@pytest.mark.parametrize("source", ["versions", "a pinned version", "an export"])
def test_a_reader_is_stale_while_its_folder(table, tmp_path, source, folder):
    url, away = tmp_path / "served", tmp_path / "away"
    step(table)
    first = table.client.export("ads", url) if source == "an export" else publish(url, [table])
    if source == "a pinned version":
        step(table)
        publish(url, [table])
        assert run_embank("pin", url, first).returncode == 0
    reader = Reader(url)
    assert not reader.refresh() and not reader.is_stale

    url.rename(away)
    if folder == "has gone":
        assert not reader.refresh()
    else:
        url.touch()
        with pytest.raises(embank.FileError):
            reader.refresh()
        url.unlink()
    assert reader.is_stale

    away.rename(url)
    assert not reader.refresh() and not reader.is_stale
    assert reader.lookup([7]).tolist() == [[1]]
