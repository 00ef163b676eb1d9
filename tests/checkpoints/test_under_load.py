"""Checkpoints and restores while workers train and primaries die.

Under SGD at rate 1, each worker adds 1 to its own column of the same rows at every step. So a cell
counts steps, and the rows of one shard must agree, since one push carries them all.
"""

import json
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, embank_command, wait_until

ROWS, DIM, WORKERS, SHARDS = 400_000, 64, 3, 3
IDS = np.random.default_rng(0).integers(2**64, size=ROWS, dtype=np.uint64)
# Spread over the table, so that pushes land both ahead of a shard's sweep and behind it.
TRAINED = np.arange(0, ROWS, 400)


def mix(numbers: np.ndarray) -> np.ndarray:
    z = numbers + np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ z >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> 27) * np.uint64(0x94D049BB133111EB)
    return z ^ z >> 31


def shard_of(table: str, ids: np.ndarray, shards: int = SHARDS) -> np.ndarray:
    salt = np.array([len(table)], np.uint64)
    for byte in table.encode():
        salt = mix(salt ^ np.uint64(byte))
    return (mix(ids ^ salt) >> 32) * shards >> 32


class Steps:
    """How many steps each worker has begun, and how many of those are acknowledged."""

    def __init__(self) -> None:
        self.begun = np.zeros(WORKERS, np.int64)
        self.acknowledged = np.zeros(WORKERS, np.int64)


@contextmanager
def training(address: str) -> Iterator[Steps]:
    steps, stopping = Steps(), threading.Event()

    def work(worker: int) -> None:
        gradients = np.zeros((len(TRAINED), DIM), np.float32)
        gradients[:, worker] = -1
        with embank.connect(address, cache=NO_CACHE) as client:
            table = client.table("counts")
            while not stopping.is_set():
                steps.begun[worker] += 1
                table.update(IDS[TRAINED], gradients)
                table.flush()
                steps.acknowledged[worker] += 1

    with ThreadPoolExecutor(WORKERS) as pool:
        workers = [pool.submit(work, worker) for worker in range(WORKERS)]
        try:
            wait_until(lambda: steps.acknowledged.all() or any(each.done() for each in workers), "all train")
            yield steps
        finally:
            stopping.set()
        for worker in workers:
            worker.result()


def fill(address: str) -> None:
    with embank.connect(address) as client:
        client.import_table(
            "counts", np.zeros((ROWS, DIM), np.float32), ids=IDS, optimizer=embank.Sgd(lr=1.0)
        )


def check(address: str, least: np.ndarray, most: np.ndarray) -> None:
    with embank.connect(address) as client:
        values, versions = client.table("counts").read(IDS)
    assert (versions == 1 + values.sum(axis=1)).all(), "values and versions are of different times"
    assert not np.delete(values, TRAINED, axis=0).any()
    for shard in range(SHARDS):
        counts = values[TRAINED, :WORKERS][shard_of("counts", IDS[TRAINED]) == shard]
        assert (counts == counts[0]).all(), "part of a push is there without the rest"
        assert (least <= counts[0]).all(), "an update acknowledged before the checkpoint is missing"
        assert (counts[0] <= most).all(), "an update was repeated, or sent after the checkpoint"


def start(*args: object) -> "subprocess.Popen[str]":
    command = [*embank_command(), *map(str, args), "--json", "--timeout", "60"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


@pytest.mark.parametrize("direct", [False, True], ids=["relayed", "direct"])
def test_a_checkpoint_is_exact_although_a_primary_dies_in_the_middle(tmp_path: Path, direct: bool) -> None:
    url, bounds = tmp_path / "saved", {}
    flags = ["--checkpoint-root", url] if direct else []
    with Cluster(tmp_path / "old", servers=3, shards=SHARDS, server_flags=flags) as old:
        fill(old.address)
        with training(old.address) as steps:
            # A kill that comes too late to cut a file short makes one more checkpoint to check.
            was_cut_short = False
            while not was_cut_short:
                assert len(bounds) < 10, "no kill landed while the shard was being written"
                primary, earlier = old.holders(0)[0], set(url.glob("rows/*"))
                least, command = steps.acknowledged.copy(), start("checkpoint", old.address, url, "--full")
                while not (begun := set(url.glob("rows/*shard-00000*")) - earlier) and command.poll() is None:
                    time.sleep(0.001)
                primary.kill()
                id = json.loads(command.communicate()[0])["id"]
                bounds[id] = least, steps.begun.copy()
                was_cut_short = not any(path.exists() for path in begun)
                primary.start()
                old.wait_until_redundant()

            # The one before was cut by other primaries, and this one adds to it.
            least = steps.acknowledged.copy()
            added = json.loads(old.run("checkpoint", url, "--json"))
            bounds[added["id"]] = least, steps.begun.copy()
            assert added["bytes_written"] < 0.01 * added["bytes"]

    with Cluster(tmp_path / "new", servers=2, shards=5, server_flags=flags) as new:
        for id, (least, most) in bounds.items():
            new.run("restore", url, "--checkpoint", id, "--overwrite")
            check(new.address, least, most)


@pytest.mark.parametrize("direct", [False, True], ids=["relayed", "direct"])
def test_a_restore_is_whole_although_a_primary_dies_in_the_middle(tmp_path: Path, direct: bool) -> None:
    url = tmp_path / "saved"
    with Cluster(
        tmp_path, servers=3, shards=SHARDS, server_flags=["--checkpoint-root", url] * direct
    ) as cluster:
        fill(cluster.address)
        with training(cluster.address) as steps:
            pass
        cluster.run("checkpoint", url)
        cluster.run("tables drop", "counts")
        with embank.connect(cluster.address) as client:
            was_cut_short = False
            for _ in range(10):
                primary, command = (
                    cluster.holders(0)[0],
                    start("restore", cluster.address, url, "--overwrite"),
                )
                while not is_loading(client) and command.poll() is None:
                    time.sleep(0.001)
                primary.kill()
                was_cut_short = is_loading(client)
                assert json.loads(command.communicate()[0])["tables"] == {"counts": ROWS}
                check(cluster.address, steps.acknowledged, steps.acknowledged)
                if was_cut_short:
                    break
                primary.start()
                cluster.wait_until_redundant()
            assert was_cut_short, "no kill landed while the rows were being loaded"


def pause_midway(cluster: Cluster, url: Path) -> "subprocess.Popen[str]":
    """Start a relayed checkpoint, and stop its process while it has rows still to take from every shard."""
    for _ in range(10):
        shutil.rmtree(url, ignore_errors=True)
        command = start("checkpoint", cluster.address, url)
        while len(list(url.glob("rows/*"))) < SHARDS and command.poll() is None:
            time.sleep(0.001)
        command.send_signal(signal.SIGSTOP)
        if (
            command.poll() is None
            and sum(path.stat().st_size for path in url.glob("rows/*")) < ROWS * DIM * 2
        ):
            return command
        command.kill()
        command.communicate()
    raise AssertionError("no pause landed early in a checkpoint")


def test_a_caller_that_hangs_does_not_hold_up_training_and_can_carry_on(tmp_path: Path) -> None:
    url = tmp_path / "saved"
    with (
        Cluster(tmp_path, servers=2, shards=SHARDS) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        fill(cluster.address)
        command, table = pause_midway(cluster, url), client.table("counts")
        try:
            # Far more than a snapshot may hold on to.
            for ids in np.array_split(IDS, 100):
                table.update(ids, np.ones((len(ids), DIM), np.float32))
                table.flush()
        finally:
            command.send_signal(signal.SIGCONT)
        assert json.loads(command.communicate()[0])["tables"] == {"counts": ROWS}
        assert any("reader had stalled" in server.log.read_text() for server in cluster.servers)
        client.restore(url, overwrite=True)
        values, versions = client.table("counts").read(IDS)
        assert (values == 1 - versions.astype(np.float32)[:, None]).all()


def test_ctrl_c_leaves_no_part_of_a_checkpoint(tmp_path: Path) -> None:
    url = tmp_path / "saved"
    with Cluster(tmp_path, servers=2, shards=SHARDS) as cluster:
        fill(cluster.address)
        command = pause_midway(cluster, url)
        # Until the servers are back, the checkpoint cannot win a race with the signal.
        for server in cluster.servers:
            server.pause()
        command.send_signal(signal.SIGINT)
        command.send_signal(signal.SIGCONT)
        command.communicate()
        assert command.returncode == 1
        assert not [path for path in url.rglob("*") if path.is_file()]


@pytest.mark.parametrize("flags", ["--memory 180MB", "--memory 180MB --min-in-memory 1"])
def test_a_restore_over_the_live_table_fits_on_servers_of_the_guides_size(tmp_path: Path, flags: str) -> None:
    """The rows take 130 MB. They may fill 80% of the memory."""
    with Cluster(tmp_path, servers=2, shards=SHARDS, server_flags=flags.split()) as cluster:
        fill(cluster.address)
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            saved = client.table("counts").read(IDS)[0]
            client.checkpoint(tmp_path / "saved")
            client.table("counts").update(IDS[TRAINED], np.ones((len(TRAINED), DIM), np.float32))
            client.flush()
            client.restore(tmp_path / "saved", overwrite=True)
            if "--min-in-memory" in flags:

                def has_rows_on_disk() -> bool:
                    pages = (cluster.get(server, "/metrics")[1] for server in cluster.servers)
                    return any(re.search(r"embank_shard_rows_on_disk\S* [1-9]", page) for page in pages)

                wait_until(lambda: not has_rows_on_disk(), "all rows are in memory again")
            rows, versions = client.table("counts").read(IDS)
            assert np.array_equal(rows, saved) and versions.sum() == ROWS


def test_an_import_that_does_not_fit_leaves_the_live_table(tmp_path: Path) -> None:
    url = tmp_path / "saved"
    with Cluster(
        tmp_path, servers=2, shards=SHARDS, server_flags=["--memory", "180MB", "--min-in-memory", 1]
    ) as cluster:
        fill(cluster.address)
        with embank.connect(cluster.address) as client:
            client.checkpoint(url)
            with pytest.raises(embank.Full, match="drop the tables that it replaces"):
                client.restore(url, tables={"counts": "trial"})
            assert client.table("counts").read(IDS)[1].sum() == ROWS
            client.drop_table("counts")
            client.restore(url)
            client.export("counts", tmp_path / "served")
            with pytest.raises(embank.Refused, match=r"full.*memory"):
                client.import_table("counts", tmp_path / "served", overwrite=True)
            table = client.table("counts")
            table.update(IDS[:1], np.ones((1, DIM), np.float32))
            table.flush()
            assert client.table_stats("counts") == (ROWS, 1)  # Imported rows have had no updates.
            assert table.read(IDS)[1].sum() == ROWS + 1


@pytest.mark.parametrize("share", [1, 0.5])
def test_a_restore_that_does_not_fit_is_refused_with_the_live_table_untouched(
    tmp_path: Path, share: float
) -> None:
    with embank.local(shards=SHARDS) as ample:
        fill(ample.address)
        ample.checkpoint(tmp_path / "large")
    flags = ["--memory", "60MB", "--min-in-memory", share]
    with (
        Cluster(tmp_path, servers=2, shards=SHARDS, server_flags=flags) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        table = client.table("counts", DIM, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        table.update(IDS[TRAINED], np.ones((len(TRAINED), DIM), np.float32))
        client.checkpoint(tmp_path / "small")
        for tables in None, {"counts": "trial"}:
            with pytest.raises(embank.Full, match=r"no table was changed.*memory"):
                client.restore(tmp_path / "large", tables=tables, overwrite=True)
        assert not is_loading(client)
        assert (table.read(IDS[TRAINED])[0] == -1).all()
        assert not any(it["usage"]["full"] for it in client.status()["servers"])
        assert client.restore(tmp_path / "large", overwrite=True, min_updates=2).tables == {"counts": 0}
        client.restore(tmp_path / "small", overwrite=True)
        assert (client.table("counts").read(IDS[TRAINED])[0] == -1).all()
        assert client.table_stats("counts")[0] == len(TRAINED)


def test_one_that_only_turns_out_not_to_fit_leaves_the_live_table_too(tmp_path: Path) -> None:
    with embank.local(shards=SHARDS, cache=NO_CACHE) as ample:
        fill(ample.address)
        frequent = IDS[shard_of("counts", IDS) > 0]  # The estimate goes by the first shard.
        ample.table("counts").update(frequent, np.ones((len(frequent), DIM), np.float32))
        ample.flush()
        ample.checkpoint(tmp_path / "large")
    flags = ["--memory", "60MB", "--min-in-memory", 1]
    with (
        Cluster(tmp_path, servers=2, shards=SHARDS, server_flags=flags) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        table = client.table("counts", DIM, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        table.update(IDS[TRAINED], np.ones((len(TRAINED), DIM), np.float32))
        client.checkpoint(tmp_path / "small")
        with pytest.raises(embank.Full, match="memory"):
            client.restore(tmp_path / "large", overwrite=True, min_updates=2)
        assert not is_loading(client)
        assert (table.read(IDS[TRAINED])[0] == -1).all()
        client.restore(tmp_path / "small", overwrite=True)
        assert (client.table("counts").read(IDS[TRAINED])[0] == -1).all()
        assert client.table_stats("counts")[0] == len(TRAINED)


def test_what_a_killed_import_leaves_is_hidden_and_can_be_removed(tmp_path: Path) -> None:
    url = tmp_path / "saved"
    with Cluster(tmp_path, servers=2, shards=SHARDS) as cluster, embank.connect(cluster.address) as client:
        fill(cluster.address)
        client.checkpoint(url)
        client.export("counts", tmp_path / "served")

        def kill_an_import() -> bool:
            command = start("import", cluster.address, "counts", tmp_path / "served", "--overwrite")
            while not is_loading(client) and command.poll() is None:
                time.sleep(0.001)
            command.kill()
            command.communicate()
            return is_loading(client)

        def drop() -> None:
            [hidden] = [table for table in client.status()["tables"] if table["loading"]]
            cluster.run("tables drop", hidden["name"])

        for remove in drop, lambda: client.restore(url, overwrite=True):
            wait_until(kill_an_import, "an import is killed while it loads")
            assert [table.name for table in client.tables()] == ["counts"]
            remove()
            assert not is_loading(client)
            assert client.table_stats("counts") == (ROWS, 0)
            assert client.table("counts").read(IDS)[1].sum() == ROWS


def is_loading(client: embank.Client) -> bool:
    return any(table["loading"] for table in client.status()["tables"])
