"""If the trainers cannot reach one server, its shards are down for them for ever, while everything shows as healthy.

Symptom: one of three servers drops all packets from the trainers' host, as behind a wrong firewall rule or a bad switch
port. It still reaches the coordinator and its peers. Each of its shards has a sound backup that the trainers do reach, but
nothing fails over, and every flush times out.

Cause: only the coordinators' pings and dials decide that a server is gone (crates/node/src/coordinator). What trainers
cannot reach is reported to nobody, and a client has no way to a primary through another node.

Right: training goes on within a minute or so.
"""

from _hosts import *


def check(folder):
    with on_hosts(folder, servers=3, shards=3) as cluster:
        add(table := counters(embank.connect(cluster.address, timeout=100, cache=NO_CACHE)), range(200))
        if not CONTROL:
            cluster.holders(0)[0].host.filter([Here], "drop")
        threading.Thread(
            target=add, args=(table, range(200)), daemon=True
        ).start()  # One trainer waits throughout.
        return takes_updates_within(cluster, 80)


enter_namespaces()
run(check)
