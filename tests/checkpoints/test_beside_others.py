"""Transfers beside other jobs, large steps, outages and a slow coordinator."""

import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest

import embank
import embank.torch
from harness import NO_CACHE, Cluster, embank_command
from harness.disk import FaultyDisk
from harness.faulty_s3 import FaultyS3
from harness.wire_tap import WireTap

URL = "s3://models/ads"


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[FaultyS3]:
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


def put(client: embank.Client, name: str, rows: int) -> None:
    client.import_table(name, np.full((rows, 2), rows, np.float32), optimizer=embank.Sgd(1.0), overwrite=True)


def in_each_snapshot(s3: FaultyS3, act: Callable[[int], object]) -> None:
    """Calls `act` with the count so far whenever a snapshot has begun, before any row is taken from it."""
    seen: set[str] = set()
    lock = threading.Lock()

    def fault(method: str, key: str, stage: str) -> None:
        with lock:
            if (method, stage) == ("POST", "before") and key.endswith(".rows") and key not in seen:
                seen.add(key)
                act(len(seen))

    s3.fault = fault


def test_a_restore_that_stages_its_tables_again_gives_each_its_own_settings(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        rates = {"ads": 3.0, "users": 5.0}
        for name, rate in rates.items():
            client.import_table(name, np.zeros((1, 1), np.float32), optimizer=embank.Sgd(rate))
        cluster.run("checkpoint", tmp_path / "saved")
        rivals = ["ads"]

        def passes_reply(_: bytes) -> bool:
            """The answer to the staging is lost, and the first hidden table is dropped meanwhile."""
            if rivals and (hidden := [it["name"] for it in client.status()["tables"] if it["loading"]]):
                assert hidden[0].startswith(rivals.pop())
                client.drop_table(hidden[0])
                return False
            return True

        with WireTap(cluster.address, passes_reply) as tap:
            command = [*embank_command(), "restore", tap.address, str(tmp_path / "saved"), "--overwrite"]
            subprocess.run(command, check=True)
        assert not rivals
        with embank.connect(cluster.address, cache=NO_CACHE) as trainer:
            for name, rate in rates.items():
                table = trainer.table(name)
                table.update([0], np.full((1, 1), -1, np.float32))
                table.flush()
                assert table.read([0])[0].item() == rate


# Rows are relayed from 16 shards at a time, so the last of 17 finds the tables gone before it begins.
@pytest.mark.parametrize(("direct", "shards"), [(False, 17), (True, 2)], ids=["relayed", "direct"])
def test_a_checkpoint_has_a_table_that_is_replaced_meanwhile_and_lacks_one_that_is_dropped(
    s3: FaultyS3, tmp_path: Path, direct: bool, shards: int
) -> None:
    with (
        Cluster(tmp_path, 1, shards, server_flags=["--checkpoint-root", URL] * direct) as cluster,
        embank.connect(cluster.address) as client,
        embank.connect(cluster.address) as other,
    ):
        for name in "dropped", "ours", "replaced":
            put(client, name, 500)
        in_each_snapshot(
            s3, lambda count: count == 1 and (other.drop_table("dropped"), put(other, "replaced", 70))
        )
        saved = client.checkpoint(URL)
        assert saved.tables == {"ours": 500, "replaced": 70} and saved.bytes == saved.bytes_written
        client.restore(URL, overwrite=True)
        for name, rows in saved.tables.items():
            assert (client.table(name).read(np.arange(rows))[0] == rows).all()


def test_a_models_save_outlasts_any_number_of_roll_backs_but_those_of_its_own_tables(s3: FaultyS3) -> None:
    with embank.local(shards=1) as client, embank.connect(client.address) as other:
        put(client, "ours", 500)
        put(client, "theirs", 1)
        model = embank.torch.Embedding(client.table("ours"))
        in_each_snapshot(s3, lambda count: put(other, "theirs", count))
        saved = embank.torch.save_tables(model, URL)
        assert embank.verify_checkpoint(URL, saved["checkpoint"]).tables == {"ours": 500}
        # A backup of the whole cluster is no use without them.
        with pytest.raises(embank.Refused, match="kept being replaced"):
            client.checkpoint(URL)

        in_each_snapshot(s3, lambda count: count == 1 and put(other, "ours", 9))
        with pytest.raises(embank.TableDropped):
            embank.torch.save_tables(model, URL)
        assert len(embank.list_checkpoints(URL)) == 1


@pytest.mark.parametrize("shards", [1, 17])
def test_a_checkpoint_starts_again_after_a_restore_of_the_whole_cluster(
    s3: FaultyS3, tmp_path: Path, shards: int
) -> None:
    with embank.local(shards=shards) as client, embank.connect(client.address) as other:
        put(client, "restored", 70)
        client.checkpoint(tmp_path)
        for name in "ours", "restored":
            put(client, name, 500)
        in_each_snapshot(s3, lambda count: count == 1 and other.restore(tmp_path, overwrite=True))
        assert client.checkpoint(URL).tables == {"ours": 500, "restored": 70}
        assert embank.list_checkpoints(URL) == [embank.verify_checkpoint(URL)]


def test_a_roll_back_spares_a_job_that_starts_while_it_loads(s3: FaultyS3, tmp_path: Path) -> None:
    with embank.local(shards=1) as client, embank.connect(client.address) as other:
        put(other, "theirs", 500)
        theirs, started = embank.torch.Embedding(other.table("theirs")), []
        saved = embank.torch.save_tables(theirs, URL)

        def start(method: str, key: str, stage: str) -> None:
            if method == "GET" and key.endswith(".rows") and not started:
                started.append(embank.torch.Embedding(client.table("ours", dim=2)))

        s3.fault = start
        embank.torch.restore_tables(theirs, saved)
        table = started[0].tables[0]
        table.update([1], np.ones((1, 2), np.float32))
        embank.torch.save_tables(started[0], tmp_path)
        assert embank.verify_checkpoint(tmp_path).tables == {"ours": 1}
        assert client.table_stats("theirs")[0] == 500


@pytest.mark.parametrize(
    ("tables", "error"), [(None, embank.HistoryChanged), (["ours"], embank.TableDropped)]
)
def test_a_models_save_never_has_rows_that_were_restored_just_before_its_snapshot(
    s3: FaultyS3, tmp_path: Path, tables: list[str] | None, error: type[Exception]
) -> None:
    with embank.local(shards=1) as client, embank.connect(client.address) as other:
        put(client, "ours", 70)
        client.checkpoint(tmp_path)
        put(client, "ours", 500)
        model, restored = embank.torch.Embedding(client.table("ours")), []

        def restore(method: str, key: str, stage: str) -> None:
            if "/lock-" in key and not restored:
                restored.append(other.restore(tmp_path, tables=tables, overwrite=True))

        s3.fault = restore
        with pytest.raises(error):
            embank.torch.save_tables(model, URL)
        assert embank.list_checkpoints(URL) == []


def test_a_checkpoint_has_the_settings_that_were_changed_while_it_read_its_base(s3: FaultyS3) -> None:
    with embank.local(shards=1) as client, embank.connect(client.address) as other:
        put(client, "ads", 500)
        client.checkpoint(URL)
        retention, changed = embank.Retention(min_count=3), []

        def change(method: str, key: str, stage: str) -> None:
            if method == "GET" and key.endswith(".rows") and not changed:
                changed.append(other.table("ads", retention=retention))

        s3.fault = change
        client.checkpoint(URL)
        assert changed
        client.restore(URL, overwrite=True)
        assert client.table("ads").info.retention == retention


def test_a_checkpoint_is_exact_beside_steps_that_each_change_the_whole_shard(s3: FaultyS3) -> None:
    # A row takes 80 bytes on the wire and 800 in a snapshot, which may hold 16 MiB.
    ids, cache = np.arange(60_000), embank.CacheConfig(bytes=0, wire="int8")
    with (
        embank.local(shards=1, cache=cache) as client,
        embank.connect(client.address) as operator,
        ThreadPoolExecutor(1) as pool,
    ):
        client.import_table("ads", np.zeros((len(ids), 64), np.float32), optimizer=embank.Adam(0.001))
        table, steps = client.table("ads"), []

        def step() -> None:
            table.update(ids, np.ones((len(ids), 64), np.float32))
            table.flush()

        def begin_a_step(_: int) -> None:
            steps.append(pool.submit(step))
            wait(steps, timeout=0.5)

        in_each_snapshot(s3, begin_a_step)
        operator.checkpoint(URL)
        for it in steps:
            it.result()
        operator.restore(URL, overwrite=True)
        assert len(set(operator.table("ads").read(ids)[1].tolist())) == 1


def test_a_step_that_waits_for_a_snapshot_goes_on_once_the_destination_has_stalled(s3: FaultyS3) -> None:
    ids, cache = np.arange(60_000), embank.CacheConfig(bytes=0, wire="int8")
    with embank.local(shards=1, cache=cache) as client, embank.connect(client.address) as operator:
        client.import_table("ads", np.zeros((len(ids), 64), np.float32), optimizer=embank.Adam(0.001))
        table, versions = client.table("ads"), []

        def step(count: int) -> None:
            if count == 1:
                table.update(ids, np.ones((len(ids), 64), np.float32))
                table.flush()
                versions.append(set(table.read(ids)[1].tolist()))

        in_each_snapshot(s3, step)
        operator.checkpoint(URL)
        operator.restore(URL, overwrite=True)
        assert versions == [{2}] == [set(operator.table("ads").read(ids)[1].tolist())]


def test_calls_that_an_outage_leaves_waiting_do_not_keep_the_survivor_from_its_partner(
    tmp_path: Path,
) -> None:
    """They wait on the threads that also look up the partner's name, of which there are 512."""
    with Cluster(tmp_path, 2, 16, server_flags=["--advertise", "localhost"]) as cluster:
        survivor, failed = cluster.servers
        with embank.connect(cluster.address) as client:
            put(client, "ads", 1)
        with embank.connect(cluster.address, timeout=0.5) as client, ThreadPoolExecutor(20) as pool:
            failed.kill()
            exports = [pool.submit(client.export, "ads", tmp_path / f"export-{it}") for it in range(100)]
            assert all(isinstance(it.exception(), embank.Unavailable) for it in exports)
        assert len(list(Path(f"/proc/{survivor.pid}/task").iterdir())) < 400
        failed.start()
        cluster.wait_until_redundant()


def restore_with(
    fault: Callable[[], None], cluster: Cluster, s3: FaultyS3, timeout: int = 3
) -> tuple[int, str]:
    """Lets `fault` strike once the hidden table has been made."""
    struck = []

    def strike(method: str, key: str, stage: str) -> None:
        if method == "GET" and key.endswith(".rows") and not struck:
            struck.append(fault())

    s3.fault = strike
    command = [*embank_command(), "restore", cluster.address, URL, "--overwrite", "--timeout", str(timeout)]
    done = subprocess.run(command, stderr=subprocess.PIPE, text=True)
    assert struck, done.stderr
    return done.returncode, done.stderr


def test_a_restore_that_a_shard_fails_leaves_no_hidden_table(s3: FaultyS3, tmp_path: Path) -> None:
    with Cluster(tmp_path, 1, 1) as cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        put(client, "ads", 9)
        client.checkpoint(URL)
        assert restore_with(cluster.servers[0].kill, cluster, s3)[0] == 1
        assert [it["name"] for it in cluster.status()["tables"]] == ["ads"]


def test_a_direct_restore_gives_up_when_its_shard_cannot_commit(s3: FaultyS3, tmp_path: Path) -> None:
    with (
        Cluster(tmp_path, 2, 1, server_flags=["--checkpoint-root", URL]) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        put(client, "ads", 9)
        client.checkpoint(URL)
        backup = cluster.holders()[1]
        try:
            # A server's own wait for a commit ends after 30 s.
            status, said = pool.submit(restore_with, backup.kill, cluster, s3).result(timeout=25)
        finally:
            backup.start()
        assert status == 1 and "timed out" in said
        cluster.wait_until_redundant()
        assert [it["name"] for it in cluster.status()["tables"]] == ["ads"]


def test_a_direct_restore_outlasts_its_timeout_while_its_shard_can_commit(
    s3: FaultyS3, tmp_path: Path
) -> None:
    with (
        Cluster(tmp_path, 1, 1, server_flags=["--checkpoint-root", URL]) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        put(client, "ads", 9)
        client.checkpoint(URL)
        assert restore_with(lambda: time.sleep(7), cluster, s3, timeout=6)[0] == 0


def test_a_restore_whose_last_step_gets_no_answer_says_that_it_may_have_happened(
    s3: FaultyS3, tmp_path: Path
) -> None:
    cluster = Cluster(tmp_path, 1, 1)
    disk = FaultyDisk(cluster.coordinators[0], slow_sync_ms=60_000)
    with cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        put(client, "ads", 9)
        client.checkpoint(URL)
        status, said = restore_with(disk.slow_down, cluster, s3)
        assert status == 1 and "may be in place" in said


def test_many_jobs_roll_their_own_tables_back_at_once(tmp_path: Path) -> None:
    names, barrier = [f"t{it}" for it in range(64)], threading.Barrier(64)

    def roll_back(name: str) -> None:
        with embank.connect(cluster.address, cache=NO_CACHE) as own:
            barrier.wait()
            own.restore(tmp_path / "saved", tables=[name], overwrite=True, progress=False)

    with Cluster(tmp_path / "cluster", 2, 2) as cluster, embank.connect(cluster.address) as client:
        client.table_many({it: {"dim": 4} for it in names})
        client.checkpoint(tmp_path / "saved")
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(roll_back, names))
