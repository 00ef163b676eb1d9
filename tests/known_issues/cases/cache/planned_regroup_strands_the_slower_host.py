"""Two sound hosts regroup after the same step, as when a third is added. The slower one never gets to its `regroup`.

`step` returns before the round is complete, so the quicker host regroups first, and takes its part out of the open round.
The slower host's `step` returns too, but any lookup or read that it makes before its own `regroup` waits for the host
that has moved on. After the whole `timeout` it gets a plain `Unavailable`: "Every trainer must call step() equally
often", which both did. No repeat helps. Meanwhile the quicker host times out in the new term.

Cause: the shard sees the writer leave the round and send parts of another term, but `Absences::note_part` in
crates/replica/src/rounds/absences.rs only moves its seat, so the old term's hosts are never told that it has gone.

Right: the slower host's lookup returns, or raises `HostMissing`, well before the timeout.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from _rig import CONTROL, cluster, judge

import embank

IDS = np.arange(50)


def train(address: str, host: int) -> str | None:
    with embank.connect(address, timeout=20) as client:
        table = client.table("ads", 4)
        try:
            with client.job("run", [table], host=host, hosts=2, term=1) as job:
                for step in range(10):
                    rows = table.lookup(IDS)
                    if step == 5:
                        time.sleep(host)
                    job.step([(table, IDS, rows)])
                    if step == 5:
                        if host == 1:  # It logs a metric.
                            with suppress(embank.HostMissing):
                                table.lookup(IDS)
                        if not CONTROL:
                            job.regroup(term=2, host=host, hosts=2, first_step=6)
                job.drain()
        except embank.Error as error:
            return f"host {host}: {error!r}"
    return None


def check() -> tuple[bool, str]:
    with cluster() as running, ThreadPoolExecutor(2) as pool:
        errors = [it for it in pool.map(train, [running.address] * 2, [0, 1]) if it]
    return not errors, "; ".join(errors) or "both hosts took all their steps"


judge(check)
