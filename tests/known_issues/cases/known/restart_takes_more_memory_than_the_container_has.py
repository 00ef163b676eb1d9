"""A server that runs within its `--memory` takes about 40% more at a restart, which is more than its container has.

Symptom: `--memory` is 435 MiB, the default in a container of 512 MiB. With 2 million rows, of which some are on disk, the
process stays under that. After a kill, its restart peaks above 512 MiB. A real limit would kill it there, at each start, and
after a power cut both holders alike. This script sets no limit, and reads the peak resident size. The control has no restart.

Cause: not traced. The rows are within the budget once the server serves, so it is what loading and replaying hold
meanwhile (crates/store/src/disk, crates/shard). The default of 85% leaves no room for that in a small container.

Right: a restart stays within the memory from which the default was derived.
"""

import re

from _rig import *

CONTAINER_MIB, ROWS = 512, 2_000_000


def peak_mib(server):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1]) // 1024


def check(folder):
    flags = {"server_flags": ["--memory", "435MiB"], "coordinator_flags": ["--failure-timeout", 20]}
    with Cluster(folder, 1, 4, **flags) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            add(table := counters(client, dim=64), np.arange(ROWS))
            add(table, np.random.default_rng(0).permutation(ROWS)[: ROWS // 2])
        running = peak_mib(server := cluster.servers[0])
        if not CONTROL:
            server.kill()
            server.start()
            cluster.wait_until_redundant()
        assert values_of(cluster.address, "ads", 1000, patience_s=60) == [1.0, 2.0]
        peak = peak_mib(server)
    return (
        peak <= CONTAINER_MIB,
        f"with --memory 435MiB the peak was {running} MiB in training, and {peak} MiB in the end",
    )


run(check)
