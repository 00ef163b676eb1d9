"""Whatever fails during a restore, the tables then have all their old rows or exactly the checkpoint's."""

import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, embank_command, wait_until
from harness.faulty_s3 import FaultyS3
from harness.process import PATIENCE_S
from harness.wire_tap import WireTap

URL, SHARDS, TABLES = "s3://models/saved", 3, ("ads", "users")
STAGES = "staged", "checking", "loading", "loaded", "swapped"
SAVED, LIVE = {1.0}, {2.0}


class Scene:
    """A cluster whose rows are all `LIVE`, and a checkpoint in which they are `SAVED`."""

    def __init__(self, cluster: Cluster, s3: FaultyS3, rows: int) -> None:
        self.cluster, self.s3, self.rows = cluster, s3, rows
        self.set_rows(SAVED)
        cluster.run("checkpoint", URL)
        self.set_rows(LIVE)

    def connect(self) -> embank.Client:
        return embank.connect(self.cluster.address, cache=NO_CACHE, timeout=PATIENCE_S)

    def set_rows(self, value: set[float]) -> None:
        with self.connect() as client:
            for name in TABLES:
                weights = np.full((self.rows, 256), *value, np.float32)
                client.import_table(name, weights, optimizer=embank.Sgd(1.0), overwrite=True)

    def values(self, names: tuple[str, ...] = TABLES) -> set[float]:
        with self.connect() as client:
            found = [client.read_rows(name, range(self.rows))[0] for name in names]
        return {float(it) for rows in found for it in (rows.min(), rows.max())}

    def ids(self, loading: bool) -> list[int]:
        return [it["id"] for it in self.cluster.status()["tables"] if it["loading"] == loading]

    def start(self, *flags: str, address: str = "") -> subprocess.Popen[bytes]:
        command = ["restore", address or self.cluster.address, URL, "--overwrite", *flags]
        return subprocess.Popen([*embank_command(), *command])

    @contextmanager
    def held_at(self, stage: str, *flags: str, timeout: int = 60) -> Iterator[subprocess.Popen[bytes]]:
        """A restore that stands still at that stage during the block, and has ended after it."""
        is_held, may_go, reads, before = threading.Event(), threading.Event(), Counter[str](), self.ids(False)

        def hold_if(conditions: dict[str, Callable[[], object]]) -> bool:
            if is_held.is_set() or not conditions.get(stage, bool)():
                return False
            is_held.set()
            return may_go.wait()

        def fault(method: str, key: str, when: str) -> None:
            if (method, when) == ("GET", "before") and key.endswith(".rows"):
                reads[key] += 1
                hold_if({"checking": reads.total, "loading": lambda: reads.total() == 2 * SHARDS})

        def passes_reply(reply: bytes) -> bool:
            return not hold_if(
                {
                    "staged": lambda: max(self.ids(True), default=0) > last,
                    "loaded": lambda: reads.total() >= 2 * SHARDS and b"(loading" in reply,
                    "swapped": lambda: self.ids(False) != before,
                }
            )

        self.s3.fault, last = fault, max(before + self.ids(True))
        with (
            WireTap(self.cluster.address, passes_reply) as tap,
            self.start(*flags, f"--timeout={timeout}", address=tap.address) as restore,
        ):
            try:
                wait_until(lambda: is_held.is_set() or restore.poll() is not None, f"it is {stage}")
                assert is_held.is_set()
                yield restore
            finally:
                may_go.set()


@pytest.fixture
def scene(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Scene]:
    is_full = getattr(request, "param", "") == "full"
    flags = ["--memory", "40MB", "--checkpoint-root", URL] * is_full
    with FaultyS3() as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        with Cluster(tmp_path, servers=3, shards=SHARDS, server_flags=flags) as cluster:
            scene = Scene(cluster, s3, 36_000 if is_full else 2000)
            if is_full:
                wait_until(
                    lambda: cluster.describe(cluster.holders()[0])["usage"]["rows_on_disk"],
                    "rows are on disk",
                )
            yield scene
        s3.shutdown()


@pytest.mark.parametrize("scene", ["roomy", "full"], indirect=True)
@pytest.mark.parametrize("victim", ["caller", "primary", "backup", "coordinator"])
def test_a_kill_at_each_stage(scene: Scene, victim: str) -> None:
    for stage in STAGES:
        primary, backup = scene.cluster.holders(0, scene.cluster.wait_until_redundant())
        nodes = {"primary": primary, "backup": backup, "coordinator": scene.cluster.coordinators[0]}
        with scene.held_at(stage) as restore:
            nodes.get(victim, restore).kill()
            if victim == "coordinator":
                nodes[victim].start()
        found = scene.values()
        if victim == "caller":
            assert found == (SAVED if stage == "swapped" else LIVE), stage
        else:
            assert (restore.returncode, found) == (0, SAVED), stage
            if not nodes[victim].running:
                nodes[victim].start()
            scene.cluster.wait_until_redundant()
            scene.set_rows(LIVE)


def test_an_outage_that_outlasts_the_timeout_changes_nothing(scene: Scene) -> None:
    with scene.held_at("loading", timeout=5) as restore:
        for server in scene.cluster.servers:
            server.pause()
    for server in scene.cluster.servers:
        server.resume()
    assert (restore.returncode, scene.values()) == (1, LIVE)


def test_a_killed_restore_keeps_no_table_out_of_a_checkpoint_and_its_rows_go(scene: Scene) -> None:
    with scene.held_at("loading") as restore:
        restore.kill()
    with scene.connect() as client:
        assert client.checkpoint(URL).tables == dict.fromkeys(TABLES, scene.rows)
    wait_until(lambda: not scene.ids(True), "the hidden tables are dropped")
    assert scene.values() == LIVE


def test_one_tables_restore_waits_for_that_of_all_however_slow_that_is(scene: Scene) -> None:
    with scene.held_at("loading") as whole:
        part, began = scene.start("--table=ads"), time.monotonic()
        scene.s3.bytes_a_second = max(map(len, scene.s3.objects.values())) // 38
        scene.s3.fault = lambda *_: (
            setattr(scene.s3, "bytes_a_second", None) if time.monotonic() > began + 30 else None
        )
    assert time.monotonic() > began + 30, "a silent restore would have lost its tables"
    assert (whole.returncode, part.wait(), scene.values()) == (0, 0, SAVED)


@pytest.mark.parametrize("stage", STAGES)
def test_ranks_that_restore_the_same_table_at_once_all_succeed(scene: Scene, stage: str) -> None:
    with scene.held_at(stage, "--table=ads") as first:
        assert [it.wait() for it in [scene.start("--table=ads") for _ in range(4)]] == [0] * 4
    assert (first.returncode, scene.values(("ads",)), scene.values(("users",))) == (0, SAVED, LIVE)


def test_a_trainer_waits_for_a_table_that_a_restore_is_about_to_add(scene: Scene) -> None:
    with scene.connect() as client, ThreadPoolExecutor() as pool:
        client.drop_table("ads")
        with scene.held_at("checking") as restore:
            opening = pool.submit(client.table, "ads", 256)
            with embank.connect(scene.cluster.address, timeout=3) as hasty:
                with pytest.raises(embank.Unavailable, match="still being restored"):
                    hasty.table("ads", 256)
                hasty.table("users")
        assert (restore.returncode, set(opening.result().lookup([7])[0])) == (0, SAVED)


def test_a_refused_restore_ends_no_import(scene: Scene) -> None:
    key = next(it for it in scene.s3.objects if it.endswith(".rows"))
    scene.s3.objects[key] = bytes(len(scene.s3.objects[key]))
    with scene.connect() as client:
        info = embank.TableInfo("ads", 4, embank.Sgd(1.0), embank.Zeros(), embank.Staleness())
        importing = client.begin_import([info], overwrite=True)
        importing.add("ads", np.full((scene.rows, 4), 7.0), ids=range(scene.rows))
        receipt = importing.flush()
        with pytest.raises(embank.Refused):
            client.restore(URL, overwrite=True)
        importing.finish([receipt])
    assert scene.values(("ads",)) == {7.0}


def test_a_server_at_just_under_half_of_its_budget_rolls_back(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path / "cluster", servers=2, shards=4, server_flags=["--memory", "64MiB"]) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client,
    ):

        def share() -> float:
            usages = [it["usage"] for it in cluster.status()["servers"]]
            return float(max(it["least_memory_bytes"] / it["memory_budget_bytes"] for it in usages))

        table, rows = client.table("ads", 16, optimizer=embank.Sgd(1.0)), 1_530_000
        for ids in np.split(np.arange(rows), rows // 30_000):
            table.update(ids, np.ones((len(ids), 16), np.float32))
            table.flush()
        client.checkpoint(tmp_path / "saved")
        wait_until(lambda: 0.45 < share() < 0.5, "the rows need just under half")
        assert client.restore(tmp_path / "saved", overwrite=True).tables == {"ads": rows}


@pytest.mark.parametrize("stage", STAGES)
def test_ranks_that_restore_everything_at_once_all_succeed(scene: Scene, stage: str) -> None:
    with scene.held_at(stage) as first:
        assert [it.wait() for it in [scene.start() for _ in range(4)]] == [0] * 4
    assert (first.returncode, scene.values()) == (0, SAVED)
