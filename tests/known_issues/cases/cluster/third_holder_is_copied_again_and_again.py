"""A would-be third holder fills its disk with the log, deletes its files, and is chosen again at once, without end.

Cause: room is reserved for the rows and as much log again (placement/src/free_space.rs), but a copy keeps all the log
since it began. Once the files are gone the disk has that room again, and nothing remembers that it was too little.
Right: a server is not sent the same copy over and over while nothing has changed. Here: at most three times.

`--control` has a large disk. The case needs unshare.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy as np

import embank

sys.path.insert(0, "tests")
from harness import NO_CACHE, Cluster

ROWS, DIM, DISK_MIB = 8000, 256, 2000 if "--control" in sys.argv else 200


def main(folder: Path) -> int:
    flags = ["--copy-rate", "500KB", "--disk-reserve", "128MiB"]
    with (
        Cluster(folder, servers=2, shards=1, server_flags=flags) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        ones = np.ones((ROWS, DIM), np.float32)
        client.import_table("rows", ones, optimizer=embank.Sgd(lr=1.0))
        table, third = client.table("rows"), cluster.new_server()
        third.data.mkdir()
        mount = f'mount -t tmpfs -o size={DISK_MIB}m small "$0" && exec "$@"'
        third.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(third.data)]
        cluster.id_of(third.start())
        files = Path(f"/proc/{third.pid}/root{third.data}/shard-0")
        cluster.run("tolerate", 2, "--no-wait")
        copies, had_files, end = 0, False, time.monotonic() + 60
        while copies <= 3 and time.monotonic() < end and client.status()["tolerates_now"] < 2:
            table.update(np.arange(2000), ones[:2000])
            table.flush()
            has_files = files.exists()
            copies, had_files = copies + (has_files and not had_files), has_files
            time.sleep(0.03)
    print(f"the copy began {copies} times")
    return int(copies > 3)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as data:
            status = main(Path(data))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
