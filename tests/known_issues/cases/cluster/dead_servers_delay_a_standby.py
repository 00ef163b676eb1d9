"""Servers that died long ago count as votes for a dead leader, so a failover takes 11 s instead of 1 s.

One of four servers is dead, and all shards are healthy without it. Then the machine of the leading coordinator and
another server dies. Both servers that are left say at once that the leader is silent, yet the standby waits ten failure
timeouts, and training stands still. Nothing is lost.

Cause: `Coordinator::should_lead` (crates/placement/src/coordinator.rs) wants a majority of `map.servers.len()`, which
includes those that the map itself has as dead.

Right: only servers that the map takes for running count.

With `--control` the dead server is forgotten first.
"""

from _rig import *


def scene(folder):
    with Etcd(folder / "etcd") as etcd:
        cluster = Cluster(folder, 4, 4, etcd=etcd, coordinators=2, server_flags=["--disk-reserve", "16MiB"])
        leader, standby = cluster.coordinators[0], cluster.coordinators.pop()
        with cluster, connect(cluster.address, 60) as client:
            cluster.coordinators.append(standby.start())
            table, dead = counting(client), cluster.id_of(cluster.servers[3])
            cluster.servers[3].kill()
            cluster.wait_until_redundant()
            if CONTROL:
                cluster.run("forget", dead)
            time.sleep(6)
            add_one(table, np.arange(100))

            began = time.monotonic()
            leader.kill()
            cluster.servers[0].kill()
            add_one(table, np.arange(100))
            stall = time.monotonic() - began
            return stall > 9, f"an update waited {stall:.1f} s"


main(scene)
