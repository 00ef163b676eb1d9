"""A new trainer's first large lookup waits for seconds on a sound link, while other jobs' trainers share a slow one.

Cause: a server learns that a reader is slow only a second after giving it room for its reply. Until a connection has
taken a large reply in time, it draws lots with all that are untried (node/src/server/connections/standing.rs).
Right: a slow trainer never delays another job (promise 9). Here: no first lookup takes 4 s.

`--control` has one slow reader. The case runs in network namespaces of its own, and needs unshare, nsenter, ip and tc.
"""

import logging
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import embank

SLOW_TRAINERS, NEWCOMERS, DIM = 96, 16, 256
SLOW_ROWS, ROWS = 8000, 1500  # 8 MB and 1.5 MB.
ADDRESS, EMBANK, HELD_UP = "10.9.0.1:7000", [sys.executable, "-m", "embank"], 86
APART = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]


def sh(command: str) -> None:
    subprocess.run(["sh", "-ec", command], check=True)


def join(job: str) -> embank.Table:
    client = embank.connect(ADDRESS, cache=embank.CacheConfig(bytes=0, threads=1))
    client.job(job, [table := client.table("ads")])
    table.lookup([0])
    return table


def look_up(table: embank.Table, rows: int) -> float:
    began = time.monotonic()
    table.lookup(np.arange(rows))
    took = time.monotonic() - began
    assert table.job
    table.job.step([])
    return took


def far() -> None:
    """Says when it is ready for each stage, and waits to be told."""
    input("\n")
    pool = ThreadPoolExecutor(SLOW_TRAINERS)
    tables = list(pool.map(join, [f"far{it}" for it in range(SLOW_TRAINERS)]))
    input("\n")
    for table in tables[:1] if "--control" in sys.argv else tables:
        pool.submit(look_up, table, SLOW_ROWS)
    print(flush=True)
    time.sleep(60)


def near(folder: str) -> int:
    command = ["unshare", "--net", sys.executable, __file__, "far", *sys.argv[3:]]
    slow = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def next_stage() -> None:
        assert slow.stdin and slow.stdout and slow.stdin.write(b"\n") and slow.stdout.readline()

    assert slow.stdout and slow.stdout.readline()
    there = f"nsenter -t {slow.pid} -n"
    sh(f"ip link set lo up; ip link add va type veth peer name vb netns {slow.pid}; ip link set va up")
    sh(f"ip addr add 10.9.0.1/24 dev va; {there} ip addr add 10.9.0.2/24 dev vb; {there} ip link set vb up")
    for node in (
        f"coordinator --listen {ADDRESS} --shards 1 --servers 2 --failure-timeout 10 --data {folder}/0",
        *(
            f"server --listen 10.9.0.1:700{it} --coordinator {ADDRESS} --machine m{it} --memory 4GiB --data {folder}/{it}"
            for it in (1, 2)
        ),
    ):
        subprocess.Popen(
            [*EMBANK, *node.split(), "--insecure"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
    subprocess.run([*EMBANK, "init", ADDRESS], check=True, capture_output=True)
    with embank.connect(ADDRESS) as client:
        client.table("ads", DIM).update(np.arange(SLOW_ROWS), np.ones((SLOW_ROWS, DIM), np.float32))
    pool = ThreadPoolExecutor(NEWCOMERS)
    known, *newcomers = pool.map(join, [f"near{it}" for it in range(NEWCOMERS + 1)])
    usual = look_up(known, ROWS)
    next_stage()
    if "--control" not in sys.argv:
        sh("tc qdisc add dev va root tbf rate 50mbit burst 128kb latency 50ms")
    next_stage()
    firsts, longest, end = [], 0.0, time.monotonic() + 30
    while time.monotonic() < end and longest < 4:
        if newcomers:
            firsts.append((time.monotonic(), pool.submit(look_up, newcomers.pop(), ROWS)))
        time.sleep(0.25)
        usual = max(usual, look_up(known, ROWS))
        waits = [time.monotonic() - began for began, first in firsts if not first.done()]
        if not waits and not newcomers:
            break
        longest = max([longest, *waits])
    print(
        f"a first lookup was waiting after {longest:.1f} s, and a known trainer's took up to {usual:.1f}",
        flush=True,
    )
    return HELD_UP if longest >= 4 else 0


if __name__ == "__main__":
    logging.getLogger("embank").setLevel(logging.ERROR)
    if sys.argv[1:2] == ["far"]:
        far()
    elif sys.argv[1:2] == ["near"]:
        os._exit(near(sys.argv[2]))  # The namespace's other processes end with this one.
    else:
        os.environ["PATH"] = f"{os.getcwd()}/.tools/bin:{os.environ['PATH']}:/usr/sbin:/sbin"
        with tempfile.TemporaryDirectory() as data:
            status = subprocess.run(
                [*APART, sys.executable, __file__, "near", data, *sys.argv[1:]]
            ).returncode
        sys.exit({0: 0, HELD_UP: 1}.get(status, 2))
