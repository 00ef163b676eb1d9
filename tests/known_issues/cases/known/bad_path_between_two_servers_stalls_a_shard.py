"""If just two servers cannot reach each other, their shards stall for over 30 s, while they show as healthy.

Symptom: two of three servers drop each other's TCP packets, but not pings. Both reach the coordinator, the trainers and the third server,
which has room for every shard. One client flushes ten times a second for a minute. A path that loses only large
packets does the same. One that loses pings too is mended at once.

Cause: while a peer answers pings, only the link's own timeout of 30 s ends the wait for it (crates/node, crates/link).

Right: the shards get other pairs within seconds, and keep them.
"""

from _hosts import *


def check(folder):
    with on_hosts(folder, servers=3, shards=6) as cluster:
        client = embank.connect(cluster.address, timeout=4, cache=NO_CACHE)
        add(table := counters(client), range(200))
        a, b = cluster.holders(0)
        if not CONTROL:
            a.host.filter([b.host], "ip protocol tcp drop")
            b.host.filter([a.host], "ip protocol tcp drop")
        began = last = time.monotonic()
        stalls, states = [], set()
        while time.monotonic() < began + 60:
            try:
                table.flush()
                add(table, range(200))
                stalls.append((last - began, time.monotonic() - last))
                last = time.monotonic()
            except embank.Unavailable:
                states |= {it["state"] for it in cluster.status()["shards"]}
            time.sleep(0.1)
        stalls = [
            (round(at), round(it)) for at, it in [*stalls, (last - began, time.monotonic() - last)] if it > 4
        ]
        print(cluster.run("status"), cluster.coordinators[0].log.read_text()[-2500:])
    return sum(
        it for _, it in stalls
    ) < 20, f"stalls as (start, seconds): {stalls}; shards showed as {sorted(states)}"


enter_namespaces()
run(check)
