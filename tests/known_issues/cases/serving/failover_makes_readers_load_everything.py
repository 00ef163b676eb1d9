"""A training server's failover can make every reader load the whole model again, and serve nothing meanwhile.

A twentieth of the rows change in each version. The reader's `--memory` is 1.4 times its rows, where the guide's sizing
asks for 1.1, and it follows without a failed call. Then a server of the training cluster is killed and restarted. The
next version also changes a twentieth of the rows. But the reader downloads every file of every shard again. The old
files set nearly all rows back for a moment, so its memory overflows, it gives up all versions, and every lookup fails
until the load ends. Every set does this at the same time.

It takes only that one of the shards that failed over is due to be written whole in that version, as each is in turn.

Cause: `write_shard` in crates/admin/src/publish.rs asks for such a shard since position 0, so `begin` in
crates/checkpoint/src/service/mod.rs sends only the present mark. `goes_on` in `Writer::write` then takes the log for
another, and starts a new `series`, at which `tables_for` in crates/serving/src/versions/mod.rs forgets the positions
of all shards.
Right: the reader takes only the version's new files, and answers all the while.
"""

import os

# The outage shows on three cores, and did not on 32.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])

import json
import time

import numpy as np
from _rig import CONTROL, Model, await_version, longest_gap, readers, run, s3_gateways, scoring

import embank
from harness import Cluster

URL, ROWS, DIM = "s3://models/ads", 40_000, 64
MEMORY = int(1.4 * ROWS * (264 + 30))


def check(folder):
    store, door = s3_gateways(2)
    rng, downloaded = np.random.default_rng(0), set()

    def publish():
        model.ids = rng.permutation(ROWS)
        await_version(node.address, model.publish(changed=ROWS // 20))

    def chains():
        return json.loads(store.objects[f"ads/version-{model.latest:08}.json"])["shards"]

    with (
        Cluster(folder / "cluster", servers=3, shards=24) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, URL, ROWS, DIM)
        model.publish()
        with readers(folder, URL, [door.env], "--memory", MEMORY) as [node]:
            with scoring(node.address, np.arange(100)) as calls:
                # From here on, about one shard is written whole in each version.
                while model.latest == 1 or min(map(len, chains())) > 1:
                    assert model.latest < 60, "no shard is ever written whole"
                    publish()
                assert all(status == "OK" for _, status, _ in calls), "the reader's memory is enough"
                door.fault = lambda method, key, stage: downloaded.add(key) or time.sleep(0.006)
                for turn in range(8):
                    if not CONTROL:
                        cluster.servers[turn % 3].kill()
                        cluster.servers[turn % 3].start()
                        cluster.wait_until_redundant()
                    old = {it for it in store.objects if it.endswith(".rows")}
                    downloaded.clear()
                    publish()
                    if downloaded & old:
                        break
                time.sleep(0.5)
    failed = [it for it in calls if it[1] != "OK"]
    seen = f"for version {model.latest} the reader downloaded {len(downloaded & old)} older files again"
    if failed:
        seen += f", and was down for {longest_gap(calls):.1f} s: {failed[0][1]}: {failed[0][2]}"
    return not failed, seen


run(check)
