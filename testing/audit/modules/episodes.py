"""Starts a model that trains and one that evaluates, and deletes their rows while their links fail."""

import random
import signal
import sys
import time
from contextlib import suppress

import numpy as np

import embank
from testing.audit.cluster import BEACON, Cluster
from testing.audit.faults import Faults
from testing.audit.hosts import Process, await_ready
from testing.audit.modules.rules import DELAY_S, ROWS

_PATIENCE_S = 60.0


def delete_under_modules(cluster: Cluster, draw: random.Random) -> None:
    prefix, faults, rows = f"modules-{draw.getrandbits(24)}.", Faults(cluster), iter(range(ROWS))

    def delete_for(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end and (row := next(rows, None)) is not None:
            with (
                suppress(embank.Unavailable),
                cluster.recorder.call("deletion under a module", watched=table.name, row=row),
            ):
                table.delete([row])
            time.sleep(0.01)

    with embank.connect(cluster.operator.address, timeout=_PATIENCE_S) as client:
        table = client.table(f"{prefix}watched", 1, init=embank.Zeros())
        table.overwrite(np.arange(ROWS), np.ones((ROWS, 1), np.float32))
        models = [_start(cluster, table.name, it) for it in ("train", "evaluate")]
        await_ready(models)
        for server in draw.sample(cluster.servers, 3):
            delete_for(5 * DELAY_S)
            with faults.partition([server], models):  # A read then has the other shards' rows long before.
                delete_for(4 * DELAY_S)
        delete_for(5 * DELAY_S)
        for model in models:
            if (status := model.stop(signal.SIGKILL)) != -signal.SIGKILL:
                cluster.recorder.note("exit", name=model.obituary(status), excused=False)
        for it in (it for it in client.tables() if it.name.startswith(prefix)):
            client.drop_table(it.name)


def _start(cluster: Cluster, table: str, mode: str) -> Process:
    command = [sys.executable, "-m", "testing.audit", "module", str(cluster.plan.out), table, mode]
    command += ["--name", f"{table}.{mode}", "--address", cluster.operator.address]
    command += ["--beacon", "{}:{}".format(*BEACON)]
    process = Process(f"{table}.{mode}", cluster.spare_hosts[0], command, cluster.plan.out / "logs")
    process.start()
    return process
