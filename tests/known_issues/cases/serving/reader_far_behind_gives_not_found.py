"""A set one of whose readers is over eight versions behind answers `NOT_FOUND`, so scorers never try the other set.

One reader is paused for twelve versions, and is slow to catch up. A scorer fetches the newest dense weights, and
names their version in its lookup. It gets `NOT_FOUND`, whose documented remedy is to fetch the newest dense weights.
Those are the same, so it goes round in circles, where `UNAVAILABLE` would have sent it to the sound set.

Cause: `choose` in crates/serving/src/grpc/calls.rs takes a version over `MAX_VERSIONS_AHEAD` for one that does not
exist, also when a peer that holds it asks. `blame` in lookup.rs passes that on.
Right: `UNAVAILABLE`, or the rows.
"""

import threading
import time

from _rig import CONTROL, Model, await_version, connect, look_up, readers, run, s3_gateways

import embank
from harness import Cluster, wait_until

URL = "s3://models/ads"


def check(folder):
    _, *doors = s3_gateways(3)
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, URL)
        model.publish()
        with readers(folder, URL, [it.env for it in doors]) as nodes:
            caller, caught_up = connect(nodes[0].address), threading.Event()
            await_version(nodes[0].address, 1)
            nodes[1].pause()
            doors[1].fault = lambda method, key, stage: key.endswith(".rows") and caught_up.wait(20) and None
            time.sleep(4)
            for _ in range(4 if CONTROL else 12):
                model.publish(changed=100)

            def newest():
                return int(caller.infer("dense", []).get_response().model_version)

            wait_until(lambda: newest() == model.latest, "the sound reader has the latest version", 30)
            nodes[1].resume()
            time.sleep(1)
            answers = [
                (version := newest(), *look_up(caller, model.ids[:100], version)[:2]) for _ in range(3)
            ]
            caught_up.set()
    statuses = [status for _, status, _ in answers]
    seen = f"lookups in version {version}, whose dense weights the set had just given: {statuses}: {answers[-1][2]}"
    return "NOT_FOUND" not in statuses, seen


run(check)
