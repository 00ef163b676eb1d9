"""A stalled job and slow trainers hold up no other job for long, and open rounds stay within the budget."""

import contextlib
import struct
import time
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster
from harness.process import PATIENCE_S
from harness.wire import RawWorker, Variant, columns, varints
from known_issues import IDS, begin, counting_table, ends_within, in_own_process, memory_mib, ones, within

pytestmark = pytest.mark.usefixtures("no_rows_on_disk")


@in_own_process()
def test_a_job_steps_beside_one_whose_large_round_stays_open(tmp_path: Path) -> None:
    shards, dim = 4, 64
    with Cluster(tmp_path, servers=1, shards=shards, server_flags=["--memory", "700MiB"]) as cluster:

        def join(name: str, host: int) -> embank.Table:
            client = embank.connect(cluster.address, timeout=PATIENCE_S)
            table = counting_table(client, name, dim, staleness=embank.Staleness(slack=0, write_bound=2))
            client.job(name, [table], host=host, hosts=2)
            return table

        healthy, stalled = [join("healthy", host) for host in range(2)], join("stalled", 0)

        def step() -> None:
            for table in healthy:
                table.job.step([(table, IDS, ones(len(IDS), dim))])

        for _ in range(5):
            step()
        rows = 55_000 * shards  # Within one push.
        stalled.job.step([(stalled, np.arange(rows), ones(rows, dim))])
        assert not within(40, lambda: not ends_within(5, begin(step))), "the healthy job waits"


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
        assert not within(40, lambda: not ends_within(5, begin(push))), "a push of 256 kB waits"


def test_open_rounds_share_the_memory_budget(tmp_path: Path) -> None:
    budget_mib, rows, jobs = 512, 40_000, 12
    opened, answered = 1, 4  # The fields of those replies.
    with Cluster(tmp_path, servers=1, shards=1, server_flags=["--memory", f"{budget_mib}MiB"]) as cluster:
        with embank.connect(cluster.address) as client:
            counting_table(client, dim=1024).read([1])
        status, (server,) = cluster.status(), cluster.servers
        (table,), worker = status["tables"], RawWorker(server.address)

        def segment(body: Variant, writer: int = 0, pushes: object = None) -> tuple[object, ...]:
            return None, [(status["cluster"], status["history"])], pushes, [(0, [writer])], body

        def await_reply(field: int) -> dict[int, int]:
            while field not in (reply := worker.receive()[1][3]):
                pass
            return reply[field]

        def open_writer(number: int) -> int:
            worker.send([segment(Variant(0, number))])
            return await_reply(opened)[2]

        # On the compact wire, a header with no directions and then groups of four rows of zeros.
        zeros = bytes(7) + struct.pack("<I", 4 << 26) * (rows // 4)
        run = varints(table["id"] << 2 | 1, rows << 3 | 1) + struct.pack("<f", 0.1)
        block = varints(1024 << 2 | 2, 0, 0, rows) + columns(run, b"\x02" * rows, b"", zeros)
        pushed = (np.arange(rows, dtype=np.uint64).tobytes(), 0, 0, block)
        wanted = (bytes(8), 0, 0, varints(1024 << 2, 0, 0, 1) + columns(varints(table["id"] << 2), b""))
        with worker.socket:
            writers = [open_writer(job) for job in range(1, jobs + 1)]
            for job, writer in enumerate(writers, 1):
                first_part = (job, 0, 0, 1, 0)
                worker.send([segment(Variant(1, (1, 0, pushed)), writer, [([first_part],)])])
            peek = Variant(3, (1, 1, False, Variant(3, (0,)), False, wanted))
            for writer in writers:
                worker.send([segment(peek, writer)])
            await_reply(answered)
            has_burst = within(60, lambda: memory_mib("VmHWM", server.pid) > budget_mib + 1024)
    assert not has_burst, "it is over its budget by more than 1 GiB"
