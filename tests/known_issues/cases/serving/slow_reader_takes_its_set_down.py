"""One reader with a slow link to S3 takes its whole set down, although both readers are up.

Two readers follow a job, with default flags. One downloads four times more slowly than the other, which keeps up with
ease. The quick one waits six versions ahead, as `embank help serve` says. Once the slow one is more than `keep` behind
it skips to the latest. The quick one then gives up the only versions that the two have in common, and walks up to the
slow one's version one at a time. Until it is there every lookup fails, also one that names no version.

Cause: `follow` in crates/serving/src/grpc/following.rs goes only by each peer's newest number, and takes a peer with a
higher number for one that has all versions below it. `add_next` in versions/mod.rs lets one reader skip by itself.
Right: a reader gives up a version only once all parts hold a later one in common, so the set is stale but answers.
"""

import time

from _rig import CONTROL, Model, await_version, longest_gap, readers, run, s3_gateways, scoring

import embank
from harness import Cluster

URL, INTERVAL_S, VERSIONS = "s3://models/ads", 1.0, 45
QUICK_S, SLOW_S = 0.6, 2.5  # To download one file of rows.


def delay_by(seconds):
    def fault(method, key, stage):
        if (method, stage) == ("GET", "before") and key.endswith(".rows"):
            time.sleep(seconds)

    return fault


def check(folder):
    _, quick, slow = s3_gateways(3)
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, URL)
        model.publish()
        with readers(folder, URL, [quick.env, slow.env]) as nodes:
            await_version(nodes[0].address, 1)
            quick.fault, slow.fault = delay_by(QUICK_S), delay_by(QUICK_S if CONTROL else SLOW_S)
            with scoring(nodes[0].address, model.ids[:100]) as calls:
                for _ in range(VERSIONS):
                    model.publish()
                    time.sleep(INTERVAL_S)
            assert all(node.running for node in nodes)
    failed = [it for it in calls if it[1] != "OK"]
    seen = f"{len(failed)} of {len(calls)} lookups that named no version failed while both readers were up"
    if failed:
        seen += f", for up to {longest_gap(calls):.1f} s on end: {failed[0][1]}: {failed[0][2]}"
    return not any("not held" in it[2] for it in failed), seen


run(check)
