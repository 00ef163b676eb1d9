"""Tables that release 0.3 restored in place, or left closed. See `earlier/write_unfinished.py`."""

import tarfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from earlier.write_unfinished import ROWS, add_one

import embank
import embank.torch
from embank.serving import Reader
from harness import NO_CACHE, Cluster


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with tarfile.open(Path(__file__).with_name("earlier") / "0b440a62-unfinished.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    with Cluster(tmp_path / "cluster", servers=2, shards=2) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: Cluster) -> Iterator[embank.Client]:
    with embank.connect(cluster.address, cache=NO_CACHE) as client:
        yield client


def values(client: embank.Client, *names: str) -> list[float]:
    return [np.unique(client.read_rows(name, range(ROWS))[0]).item() for name in names]


def test_an_heir_keeps_its_rows_and_its_reader_also_through_a_roll_back(
    client: embank.Client, tmp_path: Path
) -> None:
    reader = Reader(served := tmp_path / "served")
    for value in 2, 1, 1:
        client.export("heir", served, since=served)
        reader.refresh()
        assert values(client, "heir", "imported") == [value, 2]
        assert (reader.lookup(np.arange(ROWS)) == value).all()
        client.restore(tmp_path / "saved", tables=["heir"], overwrite=True)


def test_closed_tables_fail_checkpoints_until_they_are_restored(
    cluster: Cluster, client: embank.Client, tmp_path: Path
) -> None:
    with pytest.raises(embank.TableExists):
        client.restore(tmp_path / "saved", tables=["closed"])
    for name in "closed", "new":
        with pytest.raises(embank.Unavailable, match=f'"{name}" is closed.*restore it again'):
            client.checkpoint(tmp_path / "later")
        client.restore(tmp_path / "saved", tables={"closed": name}, overwrite=name == "closed")
    client.restore(tmp_path / "saved", tables=["imported"], overwrite=True)
    add_one(client, "closed")
    cluster.kill_all()
    cluster.start_all()
    assert values(client, "heir", "closed", "new", "imported") == [2, 2, 1, 1]
    assert len(client.checkpoint(tmp_path / "later").tables) == len(client.status()["tables"]) == 4


def test_a_timer_keeps_the_checkpoint_that_a_closed_tables_restore_wanted(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "saved"
    for _ in range(2):
        embank.torch.save_tables(embank.torch.Embedding(client.table("heir")), url)
    for hold in url.glob("restoring-*"):
        hold.unlink()
    wanted = embank.list_checkpoints(url)[-2].id
    (hold := url / f"restoring-{wanted:06}-00000001.0123abcd").touch()
    with pytest.raises(embank.Unavailable, match="is closed"):
        client.checkpoint(url)
    hold.unlink()  # As it expires.
    assert wanted not in embank.prune_checkpoints(url, keep=1)
