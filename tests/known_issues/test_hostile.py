"""Open bugs in what a worker, another user or a stranger can do, and in the handling of secrets."""

import contextlib
import os
import signal
import struct
import time
from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, wait_until
from harness.process import is_running
from harness.wire import RawWorker, Variant
from known_issues import (
    IDS,
    begin,
    counting_table,
    ends_within,
    expect,
    in_own_process,
    known_issue,
    memory_mib,
    ones,
    within,
)


@known_issue("A few trainers on a slow link block other jobs' pushes")
@in_own_process()
def test_frames_that_arrive_slowly_do_not_hold_up_another_push(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1, server_flags=["--memory", "8GiB"]) as cluster:
        table = counting_table(embank.connect(cluster.address, cache=NO_CACHE), dim=64)

        def push() -> None:
            table.update(IDS, ones(len(IDS), 64))
            table.flush()

        def push_15_mb_slowly() -> None:
            while True:
                with contextlib.suppress(OSError):
                    worker = RawWorker(cluster.servers[0].address)
                    worker.socket.sendall(worker.header(15_000_000))
                    for _ in range(3000):
                        worker.socket.sendall(bytes(5000))
                        time.sleep(0.1)

        push()
        for _ in range(5):
            begin(push_15_mb_slowly)
        expect(not within(40, lambda: not ends_within(5, begin(push))), "a push of 256 kB waits")


@known_issue("A worker can take a server to several times its `--memory`")
def test_open_rounds_share_the_memory_budget(tmp_path: Path) -> None:
    budget_mib, rows, jobs = 512, 40_000, 12
    opened = 1  # The field of that reply.
    with Cluster(tmp_path, servers=1, shards=1, server_flags=["--memory", f"{budget_mib}MiB"]) as cluster:
        with embank.connect(cluster.address) as client:
            counting_table(client, dim=1024).read([1])
        status, (server,) = cluster.status(), cluster.servers
        (table,), worker = status["tables"], RawWorker(server.address)

        def ask(*requests: Variant) -> None:
            worker.send([(0, status["cluster"], status["history"], it) for it in requests])

        def open_writer(number: int) -> int:
            ask(Variant(0, number))
            while opened not in (reply := worker.receive()[1][2]):
                pass
            return reply[opened][2]

        # On the compact wire, a header with no directions and then groups of four rows of zeros.
        zeros = bytes(7) + struct.pack("<I", 4 << 26) * (rows // 4)
        pushed = (2, 0.1, np.arange(rows, dtype=np.uint64).tobytes(), b"\x02" * rows, zeros, b"")
        wanted = [(table["id"], table["revision"], (0, bytes(8)))]
        with worker.socket:
            writers = [open_writer(job) for job in range(1, jobs + 1)]
            for job, writer in enumerate(writers, 1):
                first_part = (job, 0, 0, 1, 0)
                ask(Variant(1, (writer, 1, [first_part], [(table["id"], pushed)])))
            peek = Variant(3, (0,))
            ask(*[Variant(3, (1, [writer], 1, False, peek, wanted)) for writer in writers])
            has_burst = within(60, lambda: memory_mib("VmHWM", server.pid) > budget_mib + 1024)
    expect(not has_burst, "it is over its budget by more than 1 GiB")


@known_issue("Another user of a host can hang a trainer whose agent has died, or show it a file")
@in_own_process()
def test_a_fifo_in_place_of_the_agents_note_does_not_hang_its_trainer(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        os.environ["TMPDIR"] = str(tmp_path)
        client = embank.connect(cluster.address)
        table = counting_table(client)
        client.job("shared", [table], trainers=2)
        agent = table.stats().agent.pid
        os.mkfifo(tmp_path / f"embank-agent-{agent}.log")
        os.kill(agent, signal.SIGKILL)
        wait_until(lambda: not is_running(agent), "the agent is dead")
        lookup = begin(lambda: table.lookup([1]))
        expect(ends_within(4, lookup), "the lookup hangs")
        assert isinstance(lookup.exception(), embank.Error)
