"""When the model gains a table, however small, readers that use over half of their memory serve nothing for a while.

The reader's `--memory` is 1.8 times its rows. The next version has one more table, of ten rows, and no other row has
changed. By the guide's sizing that takes no memory to speak of. But the reader builds all tables anew beside the old
ones, finds no room for that, and gives up its versions. Every lookup fails until the whole model is loaded again, in
every set at the same time. The default `--memory` is 85% of the machine, so this hits any reader that fills 43% of it.

Cause: `tables_for` in crates/serving/src/versions/mod.rs keeps the tables only if all of them fit, and not one by one.
Right: the tables that stay are shared with the older versions, and the reader answers all the while.
"""

import os

# The outage shows on three cores, and did not on 32.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])

import time

import numpy as np
from _rig import CONTROL, Model, await_version, longest_gap, readers, run, s3_gateways, scoring

import embank
import embank.serving
from harness import Cluster

URL, ROWS, DIM = "s3://models/ads", 40_000, 64
MEMORY = int(1.8 * ROWS * (264 + 30))


def check(folder):
    _, door = s3_gateways(2)
    with (
        Cluster(folder / "cluster", servers=2, shards=8) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model, small = Model(client, URL, ROWS, DIM), client.table("countries", 4)
        small.update(np.arange(10), np.ones((10, 4), np.float32))
        model.publish()
        with readers(folder, URL, [door.env], "--memory", MEMORY) as [node]:
            door.bytes_a_second = 1_500_000
            with scoring(node.address, np.arange(100)) as calls:
                tables = [model.table] if CONTROL else [model.table, small]
                await_version(node.address, embank.serving.publish(URL, tables, dtype="f32", full=CONTROL))
                time.sleep(0.5)
    failed = [it for it in calls if it[1] != "OK"]
    if not failed:
        return True, f"all {len(calls)} lookups were answered"
    return False, f"the reader was down for {longest_gap(calls):.1f} s: {failed[0][1]}: {failed[0][2]}"


run(check)
