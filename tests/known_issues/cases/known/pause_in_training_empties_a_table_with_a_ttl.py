"""If nobody trains a table for longer than its `ttl`, all of its rows go, and the next trainer is told nothing.

Symptom: a job trains, flushes and ends. It comes back after three times the `ttl`, as after a weekend with a broken
pipeline, and trains from initial values with no error or warning. A timer's checkpoint with `--keep 1` has meanwhile
replaced the last backup that had the rows. The guide states the first half. In the control the job keeps training.

Cause: a shard's clock for expiry (crates/shard) runs whenever the shard serves, whether or not the table is trained.

Right: the rows are still there, since a table's rows age only while it takes updates. Or the next trainer gets an error.
"""

from _rig import *

TTL = 5


def check(folder):
    with Cluster(folder / "cluster", 2, 2) as cluster:
        with embank.connect(cluster.address) as client:
            add(counters(client, retention=embank.Retention(ttl=TTL)), range(1000))
        cluster.run("checkpoint", folder / "backups", "--keep", 1)
        for _ in range(3 * TTL):
            if CONTROL:
                with embank.connect(cluster.address) as client:
                    add(client.table("ads"), range(1000))
            time.sleep(1)
        cluster.run("checkpoint", folder / "backups", "--keep", 1)
        backups = run_embank("checkpoints", "list", folder / "backups").stdout
        try:
            with embank.connect(cluster.address) as client:
                add(client.table("ads"), range(1000))
        except embank.Refused as error:
            return True, f"the next trainer was told: {error}"
        found = values_of(cluster.address, "ads", 1000)
    return min(
        found
    ) >= 2, f"rows with at least 2 acknowledged updates hold {found}; the backups left: {backups}"


run(check)
