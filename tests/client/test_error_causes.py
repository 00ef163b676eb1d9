"""A program can tell the causes of errors apart by class and attributes, without reading any text."""

import pickle
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import Cluster

NewTable = Callable[..., embank.Table]
ONES = np.ones((1, 2), np.float32)


def test_a_table_that_is_missing_or_unlike_the_one_asked_for(
    client: embank.Client, new_table: NewTable, name: str
) -> None:
    with pytest.raises(embank.TableNotFound) as missing:
        client.drop_table(name)
    new_table()
    with pytest.raises(embank.TableMismatch) as unlike:
        new_table(dim=3)
    for error in missing.value, unlike.value:
        assert isinstance(error, ValueError)
        assert error.table == name


def test_a_dropped_table_is_named_and_is_the_reason_for_its_lost_updates(
    client: embank.Client, new_table: NewTable, name: str
) -> None:
    with embank.connect(client.address) as worker, embank.connect(client.address) as other:
        table, watcher = new_table(worker), new_table(other)
        table.update([1], ONES)  # A first update asks the shards, and would not be accepted after the drop.
        table.flush()
        table.read(np.arange(1000))  # It waits for only one, and a late answer would tell of the drop.
        client.drop_table(name)
        with pytest.raises(embank.TableDropped):
            while True:  # Until the row's shard has heard of it.
                watcher.read([1])
        with pytest.raises(embank.TableDropped) as dropped:
            table.update([1], ONES)
            table.flush()
        with pytest.raises(embank.UpdatesLost) as lost:
            worker.flush()
    copy = pickle.loads(pickle.dumps(lost.value))
    assert isinstance(dropped.value, embank.Refused)
    assert (dropped.value.table, type(copy.reason), copy.reason.table) == (name, embank.TableDropped, name)


def test_a_timeout_names_the_shards_that_did_not_answer(tmp_path: Path) -> None:
    with Cluster(tmp_path, 1, 3) as cluster, embank.connect(cluster.address, timeout=2.0) as client:
        table = client.table("t", dim=2)
        cluster.servers[0].kill()
        with pytest.raises(embank.Unavailable) as shards:
            table.read(np.arange(100))
        cluster.coordinators[0].kill()
        with pytest.raises(embank.Unavailable) as coordinator:
            client.status()
    assert (shards.value.shards, coordinator.value.shards) == ([0, 1, 2], [])


@pytest.mark.parametrize("who_reads", ["caller", "servers"])
def test_each_way_for_a_restore_to_fail(tmp_path: Path, who_reads: str) -> None:
    url = tmp_path / "saved"
    flags = ["--checkpoint-root", url] if who_reads == "servers" else []
    with Cluster(tmp_path, 1, 1, server_flags=flags) as cluster, embank.connect(cluster.address) as client:
        client.table("t", dim=2).update([1], ONES)
        client.checkpoint(url)
        with pytest.raises(embank.CheckpointNotFound) as absent:
            client.restore(url, checkpoint=7)
        assert (absent.value.url, absent.value.checkpoint) == (str(url), 7)
        with pytest.raises(embank.TableExists) as exists:
            client.restore(url)
        assert exists.value.table == "t"

        (file,) = (url / "rows").iterdir()
        file.write_bytes(file.read_bytes()[:-4] + b"oops")
        with pytest.raises(embank.FileDamaged) as damaged:
            client.restore(url, overwrite=True)
        file.unlink()
        with pytest.raises(embank.FileMissing) as missing:
            client.restore(url, overwrite=True)
        assert damaged.value.path == missing.value.path == str(file)
