"""On a full coordinator's disk, once new tables have used up the spare, no table can be dropped.

Promise: a coordinator stores a drop when no byte is free, which is how a shared disk is freed.
Cause (likely): creations may take all of the spare's room, and a drop first makes the map larger.
It depends on the bytes left over: $PAD sets the length of the names.
Right: the drops succeed. With `--control` only 100 tables are made.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv, "--inside"])
sys.path.insert(0, "tests")
import embank
from harness import Cluster

with tempfile.TemporaryDirectory() as scratch:
    cluster, failed, names = Cluster(Path(scratch) / "c", servers=1, shards=1), 0, []
    (disk := cluster.coordinators[0].data).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "small", disk], check=True)

    def fill():
        with (disk / "clutter").open("ab", buffering=0) as file, contextlib.suppress(OSError):
            while True:
                file.write(bytes(1 << 16))

    with cluster, embank.connect(cluster.address, timeout=5) as client:
        with contextlib.suppress(embank.Unavailable):
            for number in range(100 if "--control" in sys.argv else 2000):
                fill()
                client.table(name := f"t{number}" + "x" * int(os.environ.get("PAD", 5)), dim=1)
                names.append(name)
        print(len(names), "tables")
        try:
            for name in names[:10]:
                fill()
                client.drop_table(name)
        except embank.Unavailable as error:
            failed = print("drop of", name[:3], error) or 1
    subprocess.run(["umount", disk])
sys.exit(failed)
