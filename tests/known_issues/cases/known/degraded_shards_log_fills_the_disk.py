"""After one server's death, a degraded shard's log fills its primary's disk, and accepted updates are then lost.

Symptom: three servers have disks of 700 MB, for 32 MB of rows, which is more than the sizing guide asks for. The third has
too little memory for a copy. The backup dies, and training goes on over the same rows. The primary never trims its log
again, and once its disk is full the trainer gets `UpdatesLost`. In the control nobody dies, and the same training fits.

Cause: the primary keeps all of the log since its last whole backup left (the trimming in crates/replica), with no bound,
so that the dead server could catch up from it.

Right: the disk stays bounded and training goes on. A server that returns too late is copied anew.
"""

from _hosts import *
from testing.audit.hosts import Disk

SIZE, ROWS = 700_000_000, 110_000


def check(folder):
    subprocess.run("ip link set lo up".split(), check=True)
    cluster = Cluster(folder, servers=2, shards=1)
    spare = cluster.new_server()
    spare.args += ["--memory", "20MB", "--min-in-memory", "1"]
    for server in cluster.servers:
        Disk(server.data, SIZE)
        assert server.data.is_mount() and shutil.disk_usage(server.data).total < 1.1 * SIZE
    cluster.servers.remove(spare)
    try:
        with cluster:
            client = embank.connect(cluster.address, timeout=30, cache=NO_CACHE)
            add(table := counters(client, dim=64), range(ROWS))
            primary, backup = cluster.holders(0)
            time.sleep(2)
            cluster.servers.append(spare.start())
            wait_until(lambda: (cluster.describe(spare) or {}).get("usage"), "the third server reports")
            time.sleep(3)
            if not CONTROL:
                backup.kill()
                wait_until(
                    lambda: cluster.status()["shards"][0]["state"] in ("degraded", "rebuilding"),
                    "it serves again",
                    40,
                )
            most, failure = 0, None
            for passes in range(40):
                try:
                    add(table, range(ROWS))
                except embank.Error as error:
                    failure = f"{type(error).__name__}: {str(error)[:200]}"
                    break
                most = max(most, shutil.disk_usage(primary.data).used)
            state = cluster.status()["shards"][0]["state"]
    finally:
        for server in cluster.servers:
            subprocess.run(["umount", "--lazy", server.data])
    return (
        not failure,
        f"{passes + 1} passes over 32 MB of rows ({state}) took {most / 1e6:.0f} MB of disk; error: {failure}",
    )


enter_namespaces()
run(check)
