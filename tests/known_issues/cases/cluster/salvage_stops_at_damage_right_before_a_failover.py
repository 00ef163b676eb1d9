"""`salvage --with` stops at a damaged record that is the last before a failover, though the other has it.

Cause: the record after it is of a later epoch, so nothing shows that the other's record was not overruled.
Right: the rows have all 15 updates.
"""

import shutil
import struct
import sys
import tempfile
from pathlib import Path

from cluster.test_damaged_copies import add_one, flip, salvaged
from harness import Cluster, run_embank

HEADER = struct.Struct("<12xIQQ16x")  # A record's length, epoch and index.

with tempfile.TemporaryDirectory() as scratch:
    with Cluster(Path(scratch, "cluster"), servers=3, shards=1) as cluster:
        add_one(cluster, times=5)
        old, new = cluster.holders()
        old.kill()
        cluster.wait_until_redundant(without=[old])
        add_one(cluster, times=10)
        cluster.kill_all()
    copies = [shutil.copytree(it.data / "shard-0", Path(scratch, it.data.name)) for it in (old, new)]
    content = (log := min(copies[1].glob("log-*"))).read_bytes()
    starts = ((it, *HEADER.unpack_from(content, it)) for it in range(200))
    at = next(
        it for it, length, epoch, index in starts if 0 < length < 1000 and 0 < epoch < 99 and index == 1
    )
    epochs = []
    while at + HEADER.size < len(content) and (header := HEADER.unpack_from(content, at))[1]:
        epochs.append((header[1], at))
        at += HEADER.size + header[0]
    flip(log, max(at for epoch, at in epochs if epoch == epochs[0][0]))
    done = run_embank("salvage", copies[0], out := Path(scratch, "out"), "--with", copies[1])
    values = set(salvaged(out).values())
print(done.stdout, done.stderr, "the rows have", values, "of 15 updates")
sys.exit(values != {15})
