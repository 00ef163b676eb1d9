"""A free-running step that is far beyond its host's share of a round."""

import subprocess
import sys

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
