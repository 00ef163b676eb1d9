"""Workers that are paused in the middle of large calls stop every other job's calls on that server.

Ninety-six workers read 16 MB of one table at a time, and are all paused, as when their machines freeze or their rack
is cut off. Half a second later another client, on another table, looks up 1,000 rows of 64 floats. That normally takes a
few milliseconds. It now waits for 15 s or more, and the longer the more workers are paused. Paused pushes
do the same.

Cause: crates/node/src/server/connections/buffers.rs. Any request or reply over 64 KiB needs room in a pool that all
callers share, of 64 MiB under `--memory 8GiB` and 1/128 of the memory above that. A stalled caller keeps its room for
`STALL_TIMEOUT` or two before `Buffers::flush` or `Buffers::receive` drops it, and the room then goes to the next
paused callers in the line.
Right: the other client's lookup is not held up for seconds.
"""

import signal
import subprocess
import sys
import time

from _rig import CONTROL, cluster, judge, need, on_hosts

WORKERS = 96


def read_for_ever(address: str) -> None:
    import numpy as np

    import embank

    cache = embank.CacheConfig(bytes=0, threads=1)
    tables = [embank.connect(address, timeout=100, cache=cache).table("wide") for _ in range(WORKERS)]
    for table in tables:
        table.read([0])
    print("ready", flush=True)
    on_hosts(WORKERS, lambda it: [tables[it].read(np.arange(4000)) and None for _ in range(1000)])


def check() -> tuple[bool, str]:
    import numpy as np

    import embank

    flags = {"server_flags": ["--memory", "8GiB"], "coordinator_flags": ["--failure-timeout", 10]}
    with cluster(shards=1, **flags) as running, embank.connect(running.address, timeout=60) as client:
        wide, table = client.table("wide", 1000, optimizer=embank.Sgd(1.0)), client.table("ads", 64)
        wide.update(np.arange(4000), np.ones((4000, 1000), np.float32))
        table.update(np.arange(1000), np.ones((1000, 64), np.float32))
        client.flush()
        with subprocess.Popen(
            [sys.executable, __file__, "workers", running.address], stdout=subprocess.PIPE
        ) as others:
            try:
                need(others.stdout.readline(), "the workers start")
                time.sleep(5)
                others.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
                time.sleep(0.5)
                began = time.monotonic()
                table.lookup(np.arange(1000))
                waited = time.monotonic() - began
            finally:
                others.kill()
    return (
        waited < 4,
        f"beside {WORKERS} {'dead' if CONTROL else 'paused'} workers, a lookup took {waited:.2f} s",
    )


if "workers" in sys.argv:
    read_for_ever(sys.argv[-1])
else:
    judge(check)
