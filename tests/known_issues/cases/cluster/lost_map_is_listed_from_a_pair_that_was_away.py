"""Under a lost map, `tables()` leaves out a table if both holders of a shard were paused while it was made.

Cause: `is_vouched_for` (crates/client/src/control.rs) lets one shard's holders vouch for their own old copy
of the map, though that copy names other servers which have not reported.
Right: the listing has the table, or waits. With `--control` only one of the two is paused.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

import embank
from harness import Cluster

with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch), 4, 4) as cluster:
    time.sleep(1)
    away = cluster.holders(0)[: 1 if "--control" in sys.argv else 2]
    for server in away:
        server.pause()
    time.sleep(5)
    with embank.connect(cluster.address) as client:
        client.table("ads", 1, optimizer=embank.Sgd(1.0))
    time.sleep(1)
    (coordinator,) = cluster.coordinators
    for node in [coordinator, *(it for it in cluster.servers if it not in away)]:
        node.kill()
    shutil.rmtree(coordinator.data)
    coordinator.start()
    for server in away:
        server.resume()
    time.sleep(10)
    try:
        with embank.connect(cluster.address, timeout=3) as client:
            names = [it.name for it in client.tables()]
    except embank.Unavailable:
        names = None
print("It waits" if names is None else f"It lists {names}")
sys.exit(int(names == []))
