"""Workers that are paused amid large calls keep a server's buffers from others only for moments."""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embank

WORKERS, IDS, DIM = 80, np.arange(4000), 1000


def call(table: embank.Table, kind: str) -> None:
    if kind == "read":
        table.read(IDS)
    else:
        table.update(IDS, np.ones((len(IDS), DIM), np.float32))
        table.flush()


def connect(address: str) -> embank.Client:
    return embank.connect(address, timeout=100, cache=embank.CacheConfig(bytes=0, threads=1, wire="f32"))


@pytest.mark.parametrize("kind", ["read", "push"])
def test_paused_workers_hold_up_no_other_job(tmp_path: Path, kind: str) -> None:
    from harness import Cluster

    cluster = Cluster(
        tmp_path, shards=1, server_flags=["--memory", "8GiB"], coordinator_flags=["--failure-timeout", 10]
    )
    with cluster, connect(cluster.address) as client:
        for name in "theirs", "ours":
            call(table := client.table(name, DIM, optimizer=embank.Sgd(1.0)), "push")
        command = [sys.executable, __file__, cluster.address, kind]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as others:
            try:
                assert others.stdout and others.stdout.readline()
                time.sleep(3)
                others.send_signal(signal.SIGSTOP)
                began = time.monotonic()
                call(table, kind)
                assert time.monotonic() - began < 6
            finally:
                others.kill()


if __name__ == "__main__":
    tables = [connect(sys.argv[1]).table("theirs") for _ in range(WORKERS)]
    print("ready", flush=True)
    list(ThreadPoolExecutor(WORKERS).map(lambda it: [call(it, sys.argv[2]) for _ in range(1000)], tables))
