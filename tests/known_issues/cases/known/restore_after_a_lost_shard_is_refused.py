"""After one shard's loss, the runbook's restore is refused with `Full` by a server to which it would add no row.

Symptom: four servers hold two shards, and are three quarters full, as the sizing guide allows. Both holders of one shard
are lost and replaced by empty servers of the same size, and the loss is accepted. `embank restore --overwrite` of the very
rows that the cluster had is then refused. In the control the servers are only half full.

Cause: a restore needs room for a hidden twin of the table, and `--min-in-memory 1` lets none of that go to disk. Dropping
the table first makes the room, as the error says.

Right: the restore succeeds.
"""

from _rig import *


def check(folder):
    flags = ["--memory", "120MB", "--min-in-memory", 1]
    with Cluster(folder, servers=4, shards=2, server_flags=flags) as cluster:
        budget = wait_until(lambda: cluster.status()["servers"][0]["usage"], "a report")[
            "memory_budget_bytes"
        ]
        lost, rows = cluster.holders(0), int(2 * (0.5 if CONTROL else 0.74) * budget / 321)
        assert not set(lost) & set(cluster.holders(1)), "the shards share a server"
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            add(counters(client, dim=64), range(rows))
        cluster.run("checkpoint", folder / "checkpoints")
        assert set(lost) == set(cluster.holders(0)), "the shard has moved"
        ids = [cluster.id_of(it) for it in lost]
        for server in lost:
            server.pause()
        for server in lost:
            server.destroy()
        for server in [cluster.new_server().start() for _ in lost]:
            wait_until(lambda: (cluster.describe(server) or {}).get("usage"), "a new server reports")
        time.sleep(12)
        wait_until(lambda: cluster.status()["shards"][0]["state"] == "lost", "the shard is lost", 40)
        cluster.run("accept-loss", 0, "--without", ",".join(map(str, ids)))
        cluster.wait_until_redundant()
        wait_until(lambda: not set(cluster.holders(0)) & set(cluster.holders(1)), "the shards are apart", 60)
        cluster.wait_until_redundant()
        done = run_embank("restore", cluster.address, folder / "checkpoints", "--overwrite")
        found = values_of(cluster.address, "ads", 5000)
    return found == [
        1.0
    ], f"the restore had status {done.returncode}, and the rows are {found}: {done.stderr[-330:]}"


run(check)
