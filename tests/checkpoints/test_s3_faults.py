"""S3 loses answers, dawdles or falls silent, and requests come late."""

import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embank
import embank.serving
from harness import NO_CACHE, Cluster, embank_command, free_port, run_embank, wait_until
from harness.faulty_s3 import FaultyS3

URL = "s3://models/ads"


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[FaultyS3]:
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


def train(client: embank.Client, row: int) -> None:
    table = client.table("ads", dim=2, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
    table.update([row], np.ones((1, 2), np.float32))
    table.flush()


def lose_answer(s3: FaultyS3, method: str, ending: str) -> list[int]:
    """Has S3 carry out the first such request that stores a file, and answer 500. The list is then empty."""
    faults = [500]

    def fault(asked: str, key: str, stage: str) -> int | None:
        is_hit = (asked, stage) == (method, "after") and key.endswith(ending) and key in s3.objects
        return faults.pop() if is_hit and faults else None

    s3.fault = fault
    return faults


def test_a_delta_whose_index_was_stored_without_an_answer_keeps_its_parts(s3: FaultyS3) -> None:
    with embank.local(shards=1, cache=NO_CACHE) as client:
        train(client, 0)
        client.export("ads", URL)
        train(client, 1)
        faults = lose_answer(s3, "PUT", "delta-000001.json")
        client.export("ads", URL, since=URL)
    assert not faults
    assert embank.serving.Reader(URL).lookup([0, 1]).tolist() == [[-1, -1]] * 2


@pytest.mark.parametrize(("method", "ending"), [("PUT", ".json"), ("POST", ".rows")])
def test_a_checkpoint_is_saved_once_although_an_answer_is_lost(
    s3: FaultyS3, method: str, ending: str
) -> None:
    with embank.local(shards=1, cache=NO_CACHE) as client:
        train(client, 0)
        faults = lose_answer(s3, method, ending)
        saved = client.checkpoint(URL)
    assert not faults
    assert embank.list_checkpoints(URL) == [saved] == [embank.verify_checkpoint(URL)]


def test_no_checkpoint_builds_on_a_file_that_a_prune_could_not_read(s3: FaultyS3) -> None:
    with embank.local(shards=1, cache=NO_CACHE) as client:
        train(client, 0)
        client.checkpoint(URL)
        earlier = set(s3.objects)
        client.checkpoint(URL, full=True)
        lost = {key for key in s3.objects.keys() - earlier if key.endswith(".rows")}
        s3.fault = lambda method, key, _: 403 if method == "GET" and key in lost else None
        with pytest.raises(embank.FileError, match="nothing was pruned"):
            embank.prune_checkpoints(URL, keep=1)
        assert client.checkpoint(URL) == embank.verify_checkpoint(URL)


def test_a_writer_that_stalls_after_another_was_late_keeps_its_files(
    s3: FaultyS3,
) -> None:
    """The late manifest lets a prune take the files of the checkpoint before it."""
    stages, is_pruning, may_go_on = ["late writer", "stall"], threading.Event(), threading.Event()
    with embank.local(shards=1, cache=NO_CACHE) as client, ThreadPoolExecutor(1) as pool:
        train(client, 0)
        client.checkpoint(URL)
        client.checkpoint(URL, full=True)
        late, prunes = {"ads/checkpoint-000002.json": s3.objects.pop("ads/checkpoint-000002.json")}, []

        def fault(method: str, key: str, stage: str) -> None:
            if stage != "before":
                return
            if stages == ["late writer", "stall"] and method == "POST" and key.endswith(".rows"):
                stages.pop(0)
                s3.objects.update(late)
            elif stages == ["stall"] and method == "PUT" and key.endswith("checkpoint-000003.json"):
                stages.pop(0)
                # A stalled writer renews nothing.
                stalled.extend({it.rpartition(".")[0] for it in list(s3.objects) if "/lock-" in it})
                with s3.lock:
                    for name in [it for it in s3.objects if "/lock-" in it]:
                        del s3.objects[name]
                prunes.append(pool.submit(embank.prune_checkpoints, URL, keep=1))
                assert is_pruning.wait(60)
                stalled.clear()
            elif method == "PUT" and any(key.startswith(it) for it in stalled):
                is_pruning.wait(60)
            elif prunes and method == "GET" and key.endswith(".rows"):
                is_pruning.set()
                may_go_on.wait(60)

        stalled: list[str] = []
        s3.fault = fault
        try:
            saved = client.checkpoint(URL)
        finally:
            may_go_on.set()
        assert not stages and prunes[0].result() == [1]
    assert embank.verify_checkpoint(URL) == saved


def test_a_download_may_take_any_time_while_it_flows(s3: FaultyS3, monkeypatch: pytest.MonkeyPatch) -> None:
    with embank.local(shards=1) as client:
        client.import_table("ads", np.ones((1000, 64), np.float32), optimizer=embank.Sgd(1.0))
        client.export("ads", URL)
    # Thirteen times the timeout, which the library's ten retries would not cover.
    monkeypatch.setenv("AWS_TIMEOUT", "1s")
    s3.bytes_a_second = 20_000
    assert embank.serving.Reader(URL).rows == 1000


def test_an_upload_may_take_longer_than_s3_may_be_silent(
    s3: FaultyS3, monkeypatch: pytest.MonkeyPatch
) -> None:
    def take_long(method: str, key: str, stage: str) -> None:
        if (method, stage) == ("PUT", "before") and key.endswith(".rows"):
            time.sleep(2)

    monkeypatch.setenv("AWS_TIMEOUT", "1s")
    s3.fault = take_long
    with embank.local(shards=1, cache=NO_CACHE) as client:
        train(client, 0)
        assert client.checkpoint(URL) == embank.verify_checkpoint(URL)


def test_a_shard_keeps_its_snapshot_through_an_upload_that_outlasts_its_patience(
    s3: FaultyS3, tmp_path: Path
) -> None:
    """A server ends the job of a caller that has been silent for a minute, or here for 10 s."""
    names: list[str] = []

    def take_long(method: str, key: str, stage: str) -> None:
        if (method, stage) == ("PUT", "before") and key.endswith(".rows"):
            names.append(key)
            time.sleep(12 if len(names) <= 4 else 0)

    s3.fault = take_long
    with (
        Cluster(tmp_path, 1, 1, server_flags=["--transfer-timeout", "10"]) as cluster,
        embank.connect(cluster.address) as client,
    ):
        # More than the four parts that are in flight at once.
        client.import_table("ads", np.ones((60_000, 256), np.float32), optimizer=embank.Sgd(1.0))
        assert client.checkpoint(URL) == embank.verify_checkpoint(URL)
    assert len(set(names)) == 1, "the shard had to start again"


def read_frame(source: socket.socket) -> bytes:
    header = source.recv(12, socket.MSG_WAITALL)
    assert len(header) == 12
    length = int.from_bytes(header[4:8], "little")
    return header + (source.recv(length, socket.MSG_WAITALL) if length else b"")


class LateLink:
    """Forwards connections to a port. Once it is armed, it holds back the first call on the next one."""

    def __init__(self, port: int) -> None:
        self._port, self._listener = port, socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.is_armed = False
        self._held: list[bytes] = []
        threading.Thread(target=self._accept, daemon=True).start()

    def deliver(self) -> None:
        """Passes on the call that was held back, and waits for its answer."""
        with socket.create_connection(("127.0.0.1", self._port)) as server:
            read_frame(server)
            for hello_or_call in self._held:
                server.sendall(hello_or_call)
                read_frame(server)

    def _accept(self) -> None:
        while True:
            caller = self._listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self._port))
            except OSError:
                caller.close()
                continue
            if self.is_armed:
                self.is_armed = False
                caller.sendall(read_frame(server))  # The greeting, the hello and its answer.
                server.sendall(hello := read_frame(caller))
                caller.sendall(read_frame(server))
                self._held = [hello, read_frame(caller)]
                caller.close()
                continue
            for ends in (caller, server), (server, caller):
                threading.Thread(target=self._forward, args=ends, daemon=True).start()

    def _forward(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)


@pytest.mark.parametrize("restarts", [False, True], ids=["same server", "restarted server"])
def test_a_request_for_a_snapshot_that_comes_late_does_not_swap_it(
    s3: FaultyS3, tmp_path: Path, restarts: bool
) -> None:
    port = free_port()
    link = LateLink(port)
    flags = ["--listen", f"127.0.0.1:{port}", "--advertise", link.address]
    with Cluster(tmp_path, 1, 1, server_flags=flags) as cluster:

        def train_once(row: int) -> None:
            with embank.connect(cluster.address, cache=NO_CACHE) as client:
                train(client, row)

        def before_the_first_rows(method: str, key: str, stage: str) -> None:
            if (method, stage) == ("POST", "before") and key.endswith(".rows") and not struck:
                struck.append("begun")
                if restarts:
                    cluster.servers[0].kill()
                    cluster.servers[0].start()
                train_once(2)
                link.deliver()
                struck.append("delivered")

        train_once(1)
        struck: list[str] = []
        s3.fault, link.is_armed = before_the_first_rows, True
        done = run_embank("checkpoint", cluster.address, URL, "--relay", "--timeout", 60)
        assert done.returncode == 0 and struck == ["begun", "delivered"], done.stderr
    with embank.local() as other:
        assert other.restore(URL).tables == {"ads": 2 if restarts else 1}


@pytest.mark.parametrize("index", ["lost", "stored", "stored late"])
def test_a_follower_waits_out_an_outage_of_s3(s3: FaultyS3, tmp_path: Path, index: str) -> None:
    armed, is_over = threading.Event(), threading.Event()
    taken: dict[str, bytes] = {}
    refusals: list[str] = []

    def fault(method: str, key: str, stage: str) -> int | None:
        """The outage begins with a delta's index."""
        is_index = method == "PUT" and "delta-" in key and key.endswith(".json")
        if is_over.is_set():
            if is_index and stage == "before" and index == "stored late" and key in taken:
                s3.objects.setdefault(key, taken[key])
            return None
        if armed.is_set() and not taken and is_index and stage == "after":
            taken[key] = s3.objects[key] if index == "stored" else s3.objects.pop(key)
        if taken:
            refusals.append(key)
        return 403 if taken else None

    def serves(rows: int) -> bool:
        assert follower.poll() is None
        return "ads/index.json" in s3.objects and embank.serving.Reader(URL).rows == rows

    s3.fault = fault
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        train(client, 0)
        words = ["export", cluster.address, "ads", URL, "--follow", "--every", "0.2"]
        with subprocess.Popen([*embank_command(), *words]) as follower:
            try:
                wait_until(lambda: serves(1), "it has exported")
                armed.set()
                train(client, 1)
                wait_until(lambda: len(refusals) > 3 or follower.poll(), "it tries again")
                train(client, 2)
                is_over.set()
                wait_until(lambda: serves(3), "it has caught up")
                train(client, 3)
                wait_until(lambda: serves(4), "it goes on")
            finally:
                follower.kill()
    assert embank.serving.Reader(URL).lookup([0, 1, 2, 3]).tolist() == [[-1, -1]] * 4


def test_a_timer_prunes_a_place_that_is_too_full_for_another_checkpoint(s3: FaultyS3, tmp_path: Path) -> None:
    def refuse_if_full(method: str, key: str, stage: str) -> int | None:
        is_full = sum(name.endswith(".rows") for name in list(s3.objects)) >= 3
        return 403 if is_full and stage == "before" and method in ("PUT", "POST") and ".rows" in key else None

    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        for row in range(3):
            train(client, row)
            cluster.run("checkpoint", URL, "--full")
        s3.fault = refuse_if_full
        assert run_embank("checkpoint", cluster.address, URL, "--full", "--keep", 2).returncode == 1
        assert [it.id for it in embank.list_checkpoints(URL)] == [2, 3]
        cluster.run("checkpoint", URL, "--full", "--keep", 2)
        assert [it.id for it in embank.list_checkpoints(URL)] == [3, 4]
