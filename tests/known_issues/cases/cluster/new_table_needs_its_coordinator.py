"""If the coordinator dies just after a client has made a table, its lookups of any table time out.

Cause: the call returns before the servers have heard of the table, and they hear of it only from a
coordinator.
Right: training goes on while the coordinators are down. With `--control` it dies a second later.
"""

import sys
import tempfile
import time
from pathlib import Path

import embank
from harness import Cluster

settings = {"dim": 1, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}
failures = 0
with (
    tempfile.TemporaryDirectory() as scratch,
    Cluster(Path(scratch), 2, 2) as cluster,
    embank.connect(cluster.address, timeout=8) as client,
):
    old = client.table("old", **settings)
    old.read(range(50))
    new = client.table("new", **settings)
    time.sleep("--control" in sys.argv)
    cluster.coordinators[0].kill()
    for table in old, new, old:
        try:
            table.lookup(range(50))
        except embank.Unavailable as error:
            print(table.name, error)
            failures += 1
print("failures", failures)
sys.exit(int(failures > 0))
