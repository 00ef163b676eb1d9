"""`embank salvage` changes nothing that it reads, and names all that it cannot give."""

import hashlib
import itertools
import os
import re
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file

import embank
from harness import NO_CACHE, Cluster, run_embank
from harness.process import PATIENCE_S

BATCH, DIM = 1000, 1024


@pytest.fixture(scope="module")
def left(tmp_path_factory):
    """A killed server's shard with three log files, and how many rows it has."""
    with (
        Cluster(tmp_path_factory.mktemp("left"), servers=1, shards=1) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client,
    ):
        table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=1))
        shard, rows, files = cluster.servers[0].data / "shard-0", 0, 0
        while files < 3:
            files = len(list(shard.glob("log-*")))
            table.update(np.arange(rows, rows := rows + BATCH), np.ones((BATCH, DIM), np.float32))
            table.flush()
    yield shard, rows
    shutil.rmtree(shard)


def state(folder):
    files = {it.name: hashlib.sha1(it.read_bytes()).digest() for it in folder.iterdir()}
    return files, [it.stat().st_ctime_ns for it in [folder, *sorted(folder.iterdir())]]


HARMS = {
    "none": lambda logs: None,
    "a middle file is missing": lambda logs: logs[-2].unlink(),
    "the newest file is missing": lambda logs: logs[-1].unlink(),
    "the newest file is cut short": lambda logs: os.truncate(logs[-1], 100_000),
}


@pytest.mark.parametrize("harm", HARMS)
def test_the_folder_stays_as_it_is_and_a_loss_is_told(left, tmp_path, harm):
    folder = shutil.copytree(left[0], tmp_path / "copy")
    folder.chmod(0o755)
    HARMS[harm](sorted(folder.glob("log-*")))
    before = state(folder)
    done = run_embank("salvage", folder, tmp_path / "out")
    assert state(folder) == before
    assert done.returncode == 0, done.stderr
    rows = int(re.match(r"t: (\d+) rows", done.stdout)[1])
    assert rows > 0 and (rows < left[1]) == ("may be missing" in done.stdout) == (harm != "none"), done.stdout
    shutil.rmtree(tmp_path)


def test_it_refuses_to_write_into_the_folder(left, tmp_path):
    folder = shutil.copytree(left[0], tmp_path / "copy")
    assert "name another" in run_embank("salvage", folder, folder / "out").stderr
    shutil.rmtree(folder)


def test_a_table_that_was_being_loaded_comes_out_beside_the_live_one(tmp_path):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        table = client.table("t", dim=2, optimizer=embank.Sgd(lr=1))
        table.update([1], np.ones((1, 2), np.float32))
        table.flush()
        importing = client.begin_import(client.tables(), overwrite=True)
        importing.add("t", np.full((3, 2), 7.0))
        importing.flush()
    done = run_embank(
        "salvage", (cluster.servers[0].data / "shard-0").rename(tmp_path / "copy"), tmp_path / "out"
    )
    [file] = tmp_path.glob("out/t@unfinished-*/*.safetensors")
    assert "t: 1 rows" in done.stdout and f"not finished with the rows in {file.parent.name}" in done.stdout
    assert load_file(file)["weights"].tolist() == [[7, 7]] * 3


def killed_in_a_flush(tmp_path):
    """A shard of whose log only the first file is left. The flush may also have ended."""
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client,
    ):
        table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=1), init=embank.Zeros())
        shard, rows = cluster.servers[0].data / "shard-0", 0
        first_log = min(shard.glob("log-*"))
        os.link(first_log, tmp_path / "first")  # A flush that ends removes it.
        while not (shard / "manifest").exists():
            table.update(np.arange(rows, rows := rows + BATCH), -np.ones((BATCH, DIM), np.float32))
            table.flush()
    folder = shard.rename(tmp_path / "orphan-0")
    os.truncate(min(folder.glob("extent-*")), 100_000)  # As if the flush had got no further.
    for log in folder.glob("log-*"):
        log.unlink()
    (tmp_path / "first").rename(folder / first_log.name)
    return folder


def test_the_log_before_its_damage_counts_where_a_flush_has_not_saved_the_rows(tmp_path):
    def salvaged(out):
        end = re.search(r"gone on after record (\d+)", run_embank("salvage", folder, out).stdout)[1]
        parts = list(map(load_file, out.glob("t/*.safetensors")))
        assert all((it["weights"] == 1).all() for it in parts)
        return end, {row for it in parts for row in it["ids"]}

    is_in_flush = False
    while not is_in_flush:
        folder = killed_in_a_flush(tmp_path / "try")
        end, rows = salvaged(tmp_path / "try" / "all")
        (folder / "manifest").unlink()
        end_of_log, logged = salvaged(tmp_path / "try" / "logged")
        is_in_flush = end == end_of_log
        shutil.rmtree(tmp_path / "try")
    assert logged and not logged - rows


def salvaged_past_a_damaged_record(tmp_path, deleted, adds_rows=False, tries=3):
    """Saves rows at 100, adds 1, and damages the next record. Returns their salvaged values by folder.

    If it `adds_rows`, as many new ones are set to 101 before that record, and their values are returned too.
    """
    ids, mark = np.arange(BATCH), np.random.default_rng(0).random((1, DIM), dtype=np.float32)
    shard = tmp_path / "orphan-0"

    def add(ids, value):
        table.update(ids, np.full((BATCH, DIM), -value, np.float32))
        table.flush()

    def manifest():
        return (live / "manifest").read_bytes()

    with (
        Cluster(tmp_path / "cluster", servers=1, shards=1) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client,
    ):
        table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=1), init=embank.Zeros())
        live, others = cluster.servers[0].data / "shard-0", itertools.cycle(range(BATCH, 21 * BATCH, BATCH))
        first_log = min(live.glob("log-*"))
        add(ids, 100)
        while first_log.exists():  # Until a flush has ended.
            add(ids + next(others), 1)
        add(ids, 1)
        if adds_rows:
            add(ids + 100 * BATCH, 101)
        table.overwrite([10**9], mark)
        table.flush()
        if deleted:
            table.delete(list(deleted))
        before = manifest()
        while manifest() == before:
            add(ids + next(others), 1)
        cluster.kill_all()
    for log in live.rename(shard).glob("log-*"):
        log.write_bytes(log.read_bytes().replace(mark.tobytes()[:32], b"junk" * 8))
    said = run_embank("salvage", shard, tmp_path / "out").stdout
    assert "t: " in said
    values = {
        folder.name: [
            value
            for it in map(load_file, folder.glob("*.safetensors"))
            for value in it["weights"][np.isin(it["ids"] // BATCH, [0, 100]), 0]
        ]
        for folder in tmp_path.glob("out/*")
    }
    for folder in list(tmp_path.iterdir()):
        shutil.rmtree(folder)
    assert set(values.get("t", [])) <= {100, 101}
    if "the log " not in said and tries > 1:  # The flush ended before the kill.
        return salvaged_past_a_damaged_record(tmp_path, deleted, adds_rows, tries - 1)
    return values


def test_no_update_is_replayed_on_a_row_that_a_lost_record_has_deleted(tmp_path):
    assert set(salvaged_past_a_damaged_record(tmp_path, deleted=range(BATCH)).get("t", [])) <= {100, 101}


def test_the_sound_log_counts_for_an_older_table_that_has_lost_no_rows_since(tmp_path):
    assert salvaged_past_a_damaged_record(tmp_path, deleted=[]) == {"t": [101] * BATCH}


def test_an_older_tables_rows_that_only_the_sound_log_has_come_out(tmp_path):
    """In the test above, the flush may have saved the update too."""
    assert salvaged_past_a_damaged_record(tmp_path, deleted=[], adds_rows=True) == {"t": [101] * 2 * BATCH}


def test_the_sound_log_counts_for_a_table_that_has_lost_other_rows_since(tmp_path):
    assert salvaged_past_a_damaged_record(tmp_path, deleted=[10**9]) == {"t": [101] * BATCH}
