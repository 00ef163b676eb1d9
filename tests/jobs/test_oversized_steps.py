"""A step that is beyond its host's share of a round."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank

ONE_STEP = """
import sys
import embank, numpy as np

def most_reserved():
    with open("/proc/self/status") as lines:
        return next(int(it.split()[1]) for it in lines if it.startswith("VmPeak")) << 10

with embank.connect(sys.argv[1], cache=embank.CacheConfig(wire="f32")) as client:
    table = client.table("wide", 64, optimizer=embank.Sgd(1), init=embank.Zeros())
    job = client.job("many", [table], host=0, hosts=4096, synchronous=False)
    ids, before = np.arange(100_000), most_reserved()
    job.step([(table, ids, np.ones((len(ids), 64), np.float32))])
    job.drain()
    print(most_reserved() - before)
    assert table.stats().oversized_rounds == 1 and (table.read(ids)[0] == -1).all()
    job.close()
"""


def test_the_parts_of_an_oversized_step_do_not_each_reserve_room_for_all_its_rows():
    with embank.local(shards=1) as client:
        command = [sys.executable, "-c", ONE_STEP, client.address]
        reserved = int(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert reserved < 10 << 30, "its gradients have 26 MB"


@pytest.mark.parametrize("end", ["drain", "close", "the client's close"])
def test_an_exact_job_raises_once_if_its_last_step_is_oversized(recwarn, end):
    rows, dim = 4500, 1024  # Each host has 17.6 MiB for a share of 16.

    def train(host):
        with embank.connect(local.address, timeout=120) as client:
            table = client.table("ads")
            job = client.job("run", [table], host=host, hosts=2)
            job.step([(table, np.arange(rows), np.ones((rows, dim), np.float32))])
            with pytest.raises(embank.JobEnded, match="not exact"):
                getattr(job, end, client.close)()

    with embank.local(shards=1) as local, ThreadPoolExecutor(2) as pool:
        local.table("ads", dim, staleness=embank.Staleness(slack=0))
        list(pool.map(train, range(2)))
