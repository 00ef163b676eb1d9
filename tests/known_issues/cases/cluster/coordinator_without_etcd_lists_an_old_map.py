"""`tables()` leaves out a trained table, if the coordinator that answers is cut off from etcd.

Cause: `is_vouched_for` (crates/client/src/control.rs) trusts a copy of the map whose servers report, but they
pass a newer one on only after a second or so. And `readiness` (crates/node/src/coordinator/status.rs) gives
the store's trouble in place of `IS_BEHIND`, so the client cannot tell.
Right: the listing has the table, or waits. With `--control` that coordinator keeps its link to etcd.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import embank
from harness import Cluster, Etcd, Node
from harness.wire_tap import WireTap

with (
    tempfile.TemporaryDirectory() as scratch,
    Etcd(Path(scratch) / "etcd") as etcd,
    WireTap(etcd.url) as tap,
):
    cluster = Cluster(Path(scratch), 2, 2, etcd=etcd, coordinators=2)
    flags = ["--etcd", f"http://{tap.address}", "--listen", cluster.address.split(",")[1]]
    cluster.coordinators[1] = Node(
        Path(scratch) / "second", ["coordinator", *flags, "--shards", 2, "--servers", 2]
    )
    with cluster, embank.connect(cluster.address, timeout=20) as client:
        if "--control" not in sys.argv:
            tap.cut()
        time.sleep(3)
        missed = 0
        for name in "abcde":
            table = client.table(name, 1, optimizer=embank.Sgd(1.0))
            table.update(range(50), np.ones((50, 1), np.float32))
            client.flush()
            cluster.coordinators[0].kill()
            names = [it.name for it in client.tables()]
            print(f"After {name!r} was trained, it listed {names}")
            missed += name not in names
            cluster.coordinators[0].start()
sys.exit(int(missed > 0))
