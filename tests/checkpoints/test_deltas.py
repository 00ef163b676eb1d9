"""Deltas and their reader: it ends with the cluster's rows, and bad input changes nothing."""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file
from trained import DIM, IDS, files, open_table, train

import embank
from embank.serving import Reader
from harness import NO_CACHE, Cluster, embank_command, run_embank, wait_until
from harness.process import pause

PLANTED = Path(__file__).parents[2] / "target" / "planted"
SGD = {"optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros()}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), servers=2, shards=3) as running:
        yield running


@pytest.fixture
def client(cluster: Cluster) -> Iterator[embank.Client]:
    with embank.connect(cluster.address, cache=NO_CACHE) as connected:
        yield connected
        for table in connected.tables():
            connected.drop_table(table.name)


def add_delta(client: embank.Client, folder: Path, seed: int) -> Path:
    """Trains a part of the rows, and returns the index of the delta that has them."""
    train(client, seed, IDS[seed::7])
    assert client.export("ads", folder, since=folder) == len(IDS[seed::7])
    return max(folder.glob("delta-*.json"))


def rows_of(source: Reader | embank.Client) -> bytes:
    return (source.lookup(IDS) if isinstance(source, Reader) else source.table("ads").read(IDS)[0]).tobytes()


def tensors(index: Path, name: str) -> np.ndarray:
    parts = json.loads(index.read_text())["parts"]
    return np.concatenate([load_file(index.parent / part["name"])[name] for part in parts])


@contextmanager
def following(cluster: Cluster, table: str, folder: Path, *flags: str) -> Iterator["subprocess.Popen[str]"]:
    command = [*embank_command(), "export", cluster.address, table, str(folder), "--follow", "--json", *flags]
    with subprocess.Popen([*command, "--every", "0.2"], stdout=subprocess.PIPE, text=True) as exporter:
        try:
            yield exporter
        finally:
            exporter.kill()


def catch_up(reader: Reader) -> None:
    now = time.time()
    wait_until(lambda: reader.refresh() and reader.as_of.timestamp() > now, "the reader has caught up")


def test_a_delta_has_just_what_changed_and_the_reader_has_the_clusters_very_rows(
    client: embank.Client, tmp_path: Path
) -> None:
    train(client, 1, IDS[::2])
    client.export("ads", tmp_path)
    reader = Reader(tmp_path)
    assert (reader.name, reader.dim, reader.rows) == ("ads", DIM, len(IDS[::2]))
    assert rows_of(reader) == rows_of(client)  # Half of these were never written.
    assert reader.lookup([[1, 2, 3]]).shape == (1, 3, DIM) and reader.lookup([]).shape == (0, DIM)

    gone, back = IDS[0:3000:2], IDS[0:3000:4]
    open_table(client).delete(gone)
    train(client, 2, changed := np.concatenate([back, IDS[5000::5]]))
    assert client.export("ads", tmp_path, since=tmp_path) == len(changed)
    assert client.export("ads", tmp_path, since=tmp_path) == 0
    delta = tmp_path / "delta-000001.json"
    assert sorted(tensors(delta, "ids").view(np.uint64)) == sorted(changed)
    assert set(tensors(delta, "removed").view(np.uint64)) == set(gone)

    assert rows_of(reader) != rows_of(client)
    assert (reader.refresh(), reader.refresh()) == (2, 0)
    for it in reader, Reader(tmp_path):
        assert rows_of(it) == rows_of(client) and it.rows == client.table_stats("ads")[0]
        assert (it.contains(gone) == np.isin(gone, back)).all()


@pytest.mark.parametrize(
    ("bug", "check"),
    [
        ("delta-misses-rows", "== len(changed)"),
        ("reader-keeps-removed-rows", "rows_of(it) == rows_of(client)"),
    ],
)
def test_that_test_catches_a_planted_bug(bug: str, check: str) -> None:
    assert PLANTED.exists(), "run `make planted` first"
    command = [
        sys.executable,
        "-m",
        "pytest",
        "--tb=short",
        "--assert=plain",
        __file__,
        "-k",
        "just_what_changed",
    ]
    environment = {**os.environ, "PYTHONPATH": str(PLANTED), "EMBANK_PLANTED": bug}
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert "AssertionError" in done.stdout and check in done.stdout, done.stdout + done.stderr


@pytest.mark.parametrize("dtype", ["f16", "int8"])
def test_smaller_types_round_to_the_nearest_value_and_leave_unknown_ids_exact(
    client: embank.Client, tmp_path: Path, dtype: str
) -> None:
    train(client, 1, IDS[::2])
    client.export("ads", tmp_path, dtype=dtype)
    exported = Reader(tmp_path).lookup(IDS)
    client.import_table("copy", tmp_path)
    assert (client.table("copy").read(IDS)[0] == exported).all()

    delta = add_delta(client, tmp_path, 2)
    reader, exact = Reader(tmp_path), open_table(client).read(IDS)[0]
    served, known = reader.lookup(IDS), reader.contains(IDS)
    assert (served[~known] == exact[~known]).all() and not known.all()
    stored = tensors(delta, "weights")
    if dtype == "f16":
        assert stored.dtype == np.float16 and (served[known] == exact[known].astype(np.float16)).all()
    else:
        assert stored.dtype == np.int8
        assert (abs(served - exact) <= abs(exact).max(1, keepdims=True) / 127 * 0.501).all()
        stored = stored * tensors(delta, "scales")[:, None]
    assert (reader.lookup(tensors(delta, "ids")) == stored).all()


def test_a_missing_repeated_or_early_delta_is_noticed_and_a_gap_can_be_bridged(
    client: embank.Client, tmp_path: Path
) -> None:
    train(client, 0)
    client.export("ads", folder := tmp_path / "ads")
    reader = Reader(folder)
    first, after_first = add_delta(client, folder, 1), rows_of(client)
    second, third = add_delta(client, folder, 2), add_delta(client, folder, 3)
    second.unlink()
    for call, reason, path in [
        (reader.refresh, "gap", third),  # It applies the first.
        (lambda: reader.apply(third), "gap", third),
        (lambda: reader.apply(first), "repeated", first),
        (lambda: reader.apply(folder / "index.json"), "foreign", folder / "index.json"),
        (lambda: Reader(folder), "gap", third),
    ]:
        with pytest.raises(embank.DeltaMismatch) as raised:
            call()
        assert (raised.value.reason, raised.value.path) == (reason, str(path))
        assert reason != "gap" or f"--since {first}" in str(raised.value)
        assert rows_of(reader) == after_first and reader.cursor == str(first)

    client.export("ads", tmp_path / "bridge", since=reader.cursor)
    reader.apply(tmp_path / "bridge" / second.name)
    assert rows_of(reader) == rows_of(client) and reader.refresh() == 0
    add_delta(client, folder, 4)
    assert reader.refresh() == 1 and rows_of(reader) == rows_of(client)


def test_a_later_full_export_joins_the_deltas_so_that_the_older_files_can_go(
    client: embank.Client, tmp_path: Path
) -> None:
    train(client, 0)
    client.export("ads", deltas := tmp_path / "ads")
    add_delta(client, deltas, 1)
    train(client, 2, IDS[:100])
    open_table(client).delete(IDS[50:150])
    client.export("ads", later := tmp_path / "later")
    shutil.move(deltas, old := tmp_path / "old")
    reader = Reader(later, deltas=deltas)
    assert Reader(later, deltas=old).cursor == str(later / "index.json")

    train(client, 3, IDS[90:110])
    client.export("ads", deltas, since=old)
    assert reader.refresh() == 1 and rows_of(reader) == rows_of(client)


def test_a_damaged_delta_changes_nothing_and_can_be_copied_again(
    client: embank.Client, tmp_path: Path
) -> None:
    train(client, 0)
    client.export("ads", tmp_path, dtype="int8")
    reader = Reader(tmp_path)
    open_table(client).delete(IDS[::7])
    index, before = add_delta(client, tmp_path, 1), rows_of(reader)
    last_part = max(tmp_path.glob("delta-000001/*"))
    for file in index, last_part:
        whole = file.read_bytes()
        # These reach the header, the weights, the scales, the ids and the removed ids.
        places = np.linspace(0, len(whole) - 1, 40).astype(int)
        flipped = [whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :] for at in places]
        for damaged in b"", whole[:-1], *flipped:
            file.write_bytes(damaged)
            with pytest.raises(embank.FileDamaged) as raised:
                reader.refresh()
            assert raised.value.path == str(file) and "--since" in str(raised.value)
        file.write_bytes(whole)
    last_part.rename(aside := tmp_path / "aside")
    with pytest.raises(embank.FileMissing):
        reader.refresh()
    assert rows_of(reader) == before
    aside.rename(last_part)
    assert reader.refresh() == 1 and rows_of(reader) != before

    base = min(tmp_path.glob("part-*"))
    damaged = base.read_bytes()[:-1] + b"\x55"
    base.unlink()  # The reader has it mapped.
    base.write_bytes(damaged)
    with pytest.raises(embank.FileDamaged, match=base.name):
        Reader(tmp_path)


@pytest.mark.parametrize("other", ["cluster", "history", "table"])
def test_nothing_crosses_over_from_another(other: str, client: embank.Client, tmp_path: Path) -> None:
    train(client, 0)
    client.export("ads", ours := tmp_path / "ours")
    reader, written = Reader(ours, deltas=tmp_path / "theirs"), files(ours)
    before = rows_of(reader)
    with embank.local(cache=NO_CACHE) as elsewhere:
        if other == "cluster":
            client = elsewhere
        elif other == "history":
            client.checkpoint(tmp_path / "saved")
            client.restore(tmp_path / "saved", overwrite=True)
        else:
            client.drop_table("ads")
        train(client, 1)
        with pytest.raises(embank.CursorExpired, match=f"another {other}.*take a full export"):
            client.export("ads", ours, since=ours)
        client.export("ads", theirs := tmp_path / "theirs")
        add_delta(client, theirs, 2)
    with pytest.raises(embank.DeltaMismatch, match=f"another {other}") as raised:
        reader.refresh()
    assert raised.value.reason == "foreign" and rows_of(reader) == before and files(ours) == written


def test_a_cursor_from_before_too_many_removals_is_refused_but_a_follower_sends_whole_shards(
    cluster: Cluster, client: embank.Client, tmp_path: Path
) -> None:
    table, ids = client.table("counts", dim=1, **SGD), np.arange(300_000)
    table.update(ids[:100], np.ones((100, 1), np.float32))
    client.export("counts", tmp_path)
    reader, written = Reader(tmp_path), files(tmp_path)
    for life in range(3):
        table.update(ids + life * len(ids), np.ones((len(ids), 1), np.float32))
        table.flush()
        table.delete(ids[50:] + life * len(ids))
    with pytest.raises(embank.CursorExpired, match="too old"):
        client.export("counts", tmp_path, since=tmp_path)
    done = run_embank("export", cluster.address, "counts", tmp_path, "--since", tmp_path)
    assert done.returncode == 1 and "take a full export" in done.stderr and files(tmp_path) == written

    with following(cluster, "counts", tmp_path):
        catch_up(reader)
    assert reader.rows == 150 and (reader.lookup(ids) == table.read(ids)[0]).all()


def test_a_bad_export_says_why_and_writes_nothing(client: embank.Client, tmp_path: Path) -> None:
    table = open_table(client)
    client.export("ads", tmp_path, dtype="f16")
    add_delta(client, tmp_path, 1)
    client.import_table("huge", np.full((100, 2), 1e5, np.float32), optimizer=SGD["optimizer"])
    written = files(tmp_path)
    for error, why, name, url, settings in [
        (ValueError, "f32, f16 or int8", "ads", tmp_path / "new", {"dtype": "int4"}),
        (ValueError, "which is f16", "ads", tmp_path, {"since": tmp_path, "dtype": "f32"}),
        (ValueError, "too large for f16", "huge", tmp_path / "new", {"dtype": "f16"}),
        (embank.FileMissing, "index.json", "ads", tmp_path, {"since": tmp_path / "nowhere"}),
        (embank.Refused, "already has delta-000001", "ads", tmp_path, {"since": tmp_path / "index.json"}),
    ]:
        with pytest.raises(error, match=why):
            table.client.export(name, url, **settings)
    assert files(tmp_path) == written
    with pytest.raises(ValueError, match="name a delta's index"):
        Reader(tmp_path).apply(tmp_path)
    with pytest.raises(TypeError, match="integers"):
        Reader(tmp_path).lookup([0.5])


def test_a_reader_needs_no_cluster_and_no_pytorch_and_works_after_a_fork(tmp_path: Path) -> None:
    with embank.local(cache=NO_CACHE) as client:
        train(client, 0)
        client.export("ads", tmp_path)
        add_delta(client, tmp_path, 1).rename(tmp_path / "later")
        expected = rows_of(client)[: 4 * DIM * 2]
    script = """
import os, sys, embank
reader = embank.serving.Reader(".")
os.rename("later", "delta-000001.json")
if os.fork() == 0:
    assert reader.refresh() == 1 and "torch" not in sys.modules
    sys.stdout.buffer.write(reader.lookup([0, 2**63]).tobytes())
else:
    os.wait()
"""
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path) == expected


def test_a_follower_carries_on_where_the_last_one_stopped_and_two_cannot_share_a_folder(
    cluster: Cluster, client: embank.Client, tmp_path: Path
) -> None:
    train(client, 0)
    with following(cluster, "ads", tmp_path, "--dtype", "f16") as exporter:
        reports = [json.loads(exporter.stdout.readline()) for _ in range(2)]
        assert [(Path(it["cursor"]).name, it["rows"]) for it in reports] == [
            ("index.json", len(IDS)),
            ("delta-000001.json", 0),
        ]
        exporter.send_signal(signal.SIGINT)
        assert exporter.wait() == 0
    reader = Reader(tmp_path)
    train(client, 1, IDS[::3])
    with following(cluster, "ads", tmp_path) as one, following(cluster, "ads", tmp_path) as other:
        wait_until(lambda: {one.poll(), other.poll()} == {None, 1}, "one of the two has given up")
        catch_up(reader)
    assert (reader.lookup(IDS) == open_table(client).read(IDS)[0].astype(np.float16)).all()


def test_lookups_get_whole_rows_that_only_get_newer_while_servers_die(tmp_path: Path) -> None:
    """Every step adds 1 to all floats of some rows, so a row's floats agree unless it is torn."""
    ids, doomed, dim = np.arange(20_000), np.arange(20_000, 25_000), 256
    folder, is_over = tmp_path / "counts", threading.Event()

    def train_on(table: embank.Table) -> None:
        rng, ones = np.random.default_rng(0), np.ones((5000, dim), np.float32)
        while not is_over.is_set():
            table.update(rng.choice(len(ids) + len(doomed), len(ones), replace=False), -ones)
            table.flush()
            table.delete(rng.choice(doomed, 1000))

    def look_up(reader: Reader) -> int:
        latest, changes = np.zeros(len(ids)), 0
        while not is_over.is_set():
            rows = reader.lookup(ids)
            assert (rows == rows[:, :1]).all() and (rows[:, 0] >= latest).all()
            latest, changes = rows[:, 0], changes + (rows[:, 0] > latest).any()
        return changes

    with (
        Cluster(tmp_path / "cluster", servers=3, shards=3) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
        ThreadPoolExecutor() as pool,
    ):
        table = client.table("counts", dim=dim, **SGD)
        client.export("counts", folder)
        reader = Reader(folder)
        with following(cluster, "counts", folder, "--timeout", "1"):
            trainer, server = pool.submit(train_on, table), pool.submit(look_up, reader)
            try:
                for shard in range(3):
                    catch_up(reader)
                    (primary := cluster.holders(shard)[0]).kill()
                    catch_up(reader)
                    primary.start()
                    cluster.wait_until_redundant()
                    catch_up(reader)
            finally:
                is_over.set()
            trainer.result()
            assert server.result() > 3
            catch_up(reader)

            cluster.kill_all()
            time.sleep(2)  # Longer than the exporter's timeout.
            cluster.start_all()
            table.update([0], -np.ones((1, dim), np.float32))
            table.flush()
            catch_up(reader)
        every_id = np.concatenate([ids, doomed])
        assert (reader.lookup(every_id) == table.read(every_id)[0]).all()
        assert reader.rows == client.table_stats("counts")[0] < len(every_id)


def test_a_shard_starts_its_delta_again_if_its_primary_dies_halfway(tmp_path: Path) -> None:
    ids, folder = np.arange(12_000), tmp_path / "wide"
    with (
        Cluster(tmp_path / "cluster", servers=3, shards=1) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        table, primary = client.table("wide", dim=4096, **SGD), cluster.holders()[0]
        client.export("wide", folder)
        table.update(ids, gradients := np.random.default_rng(0).standard_normal((len(ids), 4096), np.float32))
        table.flush()
        command = [*embank_command(), "export", cluster.address, "wide", folder, "--since", folder]
        with subprocess.Popen(command) as exporter:
            # Training slows an export down, so most of its six parts are still to come.
            while not (abandoned := list(folder.glob("delta-000001/*"))) and exporter.poll() is None:
                table.update([0], np.zeros((1, 4096), np.float32))
                table.flush()
            pause(exporter.pid)
            assert not (folder / "delta-000001.json").exists()
            table.delete(ids[:10])
            primary.kill()
            exporter.send_signal(signal.SIGCONT)
        assert exporter.returncode == 0 and abandoned
    reader = Reader(folder)
    assert reader.rows == len(ids) - 10 and (reader.lookup(ids[10:]) == -gradients[10:]).all()
    listed = [it["name"] for it in json.loads((folder / "delta-000001.json").read_text())["parts"]]
    assert len(listed) > 3 and sorted(folder.glob("delta-000001/*")) == [folder / it for it in listed]


def test_a_follower_outlives_a_primary_that_is_newer_than_its_cursor(tmp_path: Path) -> None:
    """A replica that has just been copied knows nothing of the removals before that."""
    with (
        Cluster(tmp_path / "cluster", servers=3, shards=3) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        train(client, 0)
        client.export("ads", folder := tmp_path / "ads")
        reader = Reader(folder)
        with following(cluster, "ads", folder) as exporter:
            catch_up(reader)
            pause(exporter.pid)
            open_table(client).delete(IDS[::3])
            for server in cluster.holders():
                server.destroy()
                server.start()
                cluster.wait_until_redundant()
            exporter.send_signal(signal.SIGCONT)
            catch_up(reader)
        assert rows_of(reader) == rows_of(client) and reader.rows == len(IDS) - len(IDS[::3])
    assert any(0 in json.loads(it.read_text())["since"]["positions"] for it in folder.glob("delta-*.json"))


def test_tiny_weights_are_served_by_a_process_that_flushes_subnormal_numbers(tmp_path: Path) -> None:
    rows = np.array([[1e-39, -4e-40], [-1e-37, 1e-39], [1, -1]], np.float32)
    with embank.local() as client:
        client.table("tiny", dim=2, **SGD).overwrite([0, 1, 2], rows)
        client.export("tiny", tmp_path / "export", dtype="int8")
    script = (
        "import sys, numpy, torch, embank.serving; assert torch.set_flush_denormal(True); "
        "numpy.save(sys.argv[2], embank.serving.Reader(sys.argv[1]).lookup([0, 1, 2]))"
    )
    subprocess.run([sys.executable, "-c", script, tmp_path / "export", tmp_path / "served.npy"], check=True)
    errors = abs(np.load(tmp_path / "served.npy").astype(float) - rows)
    assert (errors <= 0.004 * abs(rows.astype(float)).max(1, keepdims=True)).all()


@pytest.mark.parametrize("flushes_subnormals", [False, True])
def test_int8_errs_by_a_share_of_the_rows_largest_weight_or_the_smallest_normal_float(
    cluster: Cluster, name: str, tmp_path: Path, flushes_subnormals: bool
) -> None:
    sizes = np.logspace(-45, -30, 3000)[:, None]
    rows = (sizes * np.random.default_rng(0).uniform(-1, 1, (len(sizes), 16))).astype(np.float32)
    with embank.connect(cluster.address) as client:
        client.import_table(name, rows, optimizer=embank.Sgd(1.0))
    script = "import torch; assert torch.set_flush_denormal(True); " if flushes_subnormals else ""
    script += "import sys, embank; embank.connect(sys.argv[1]).export(*sys.argv[2:], dtype='int8')"
    subprocess.run([sys.executable, "-c", script, cluster.address, name, tmp_path], check=True)
    errors = abs(embank.serving.Reader(tmp_path).lookup(range(len(rows))).astype(float) - rows)
    assert (errors <= np.maximum(0.004 * abs(rows.astype(float)).max(1, keepdims=True), 1.2e-38)).all()
