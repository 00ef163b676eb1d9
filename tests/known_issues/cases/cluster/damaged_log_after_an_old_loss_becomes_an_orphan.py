"""Once a shard has had an accepted loss, a copy with a damaged log becomes an orphan, and keeps its room.

Cause: such a copy opens as empty, so any loss that the map has noted, however old, may be about its files.
Right: they go once the new copy is whole, or sooner if that needs their room.
"""

import sys
import tempfile
from pathlib import Path

from cluster.test_damaged_copies import accept_loss, add_one, flip
from harness import Cluster

with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch), servers=3, shards=1) as cluster:
    holders = cluster.holders()
    without = ",".join(str(cluster.id_of(it)) for it in holders)
    for server in holders:
        server.pause()
    for server in holders:
        server.destroy()
    for server in holders:
        server.start()
    accept_loss(cluster, "--without", without)
    cluster.wait_until_redundant()
    add_one(cluster, times=3)
    (damaged := cluster.holders()[1]).kill()
    flip(min(damaged.data.glob("shard-0/log-*")), 20)
    cluster.id_of(damaged.start())
    add_one(cluster)
    cluster.wait_until_redundant()
    orphans = [it.name for it in damaged.data.glob("orphan-*")]
print("the server keeps", orphans)
sys.exit(bool(orphans))
