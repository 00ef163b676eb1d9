"""A tenth of a second of failing reads makes both holders of a shard throw their rows away, and the shard is lost.

Symptom: three servers with more rows than `--memory` are being trained. Reads of cold rows fail with EIO for 0.1 s on all
of them, as when shared or networked storage has a hiccup. No byte on any disk is harmed. The shards turn `lost` and stay
so, though every server is up. The status only advises `accept-loss`, which empties them. (Restarting the servers would
have brought all rows back, but the runbook says not to restart a server that could not read a row.)
`--control` gives the same hiccup to one server.

Cause: `AppliedState::handle_unreadable` (crates/replica/src/storage/state.rs) discards all rows at the first failed read
if the partner *last said* that it had rows (`Primary::has_other_copy`, `Follower::has_other_copy`). Both may believe that
at once, since neither asks the other or a coordinator. Nothing leads from `Rows::Missing` back to the replica's own
manifest and log, which are intact.

Right: once reads work again, the shards serve all acknowledged updates with no operator's help.
"""

import contextlib
import sys
import threading

sys.dont_write_bytecode = True
from _rig import (
    CONTROL,
    NO_CACHE,
    Cluster,
    counting_table,
    embank,
    fill,
    np,
    rows_of,
    run,
    time,
    with_sick_drives,
    within,
)

ROWS, PATIENCE = 300_000, 30


def check(folder):
    cluster = Cluster(folder, servers=3, shards=3, server_flags=["--memory", "32MiB"])
    with_sick_drives(cluster, fail=True)
    flags = [server.data.with_suffix(".sick") for server in cluster.servers[: 1 if CONTROL else 3]]

    def lost_shards():
        return [number for number, shard in enumerate(cluster.status()["shards"]) if shard["state"] == "lost"]

    with cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            fill(counting_table(client, "ads", 64), ROWS)
        draw, gradients, hiccups = np.random.default_rng(0), np.full((500, 64), -1, np.float32), 0
        while hiccups < 6 and not lost_shards():
            cluster.wait_until_redundant()
            hiccups += 1
            with (
                contextlib.suppress(embank.Error),
                embank.connect(cluster.address, cache=NO_CACHE, timeout=8) as client,
            ):
                table = client.table("ads")
                for _ in range(60):
                    table.update(draw.choice(ROWS, 500, replace=False), gradients)
                    time.sleep(0.002)
                for flag in flags:
                    flag.touch()
                    threading.Timer(0.1, flag.unlink).start()
                for _ in range(10):
                    table.update(draw.choice(ROWS, 500, replace=False), gradients)
                    time.sleep(0.01)
            time.sleep(1)

        if within(PATIENCE, lambda: not lost_shards()):
            with embank.connect(cluster.address, cache=NO_CACHE) as client:
                values, _ = client.table("ads").read(np.arange(ROWS))
            kept = (values[:, 0] >= 1).sum()
            return kept == ROWS, f"after {hiccups} hiccups every shard serves, with {kept:,} of {ROWS:,} rows"

        lost = lost_shards()
        seen = f"{len(lost)} of 3 shards are still lost {PATIENCE} s after hiccup {hiccups}"
        if "accept-loss" in cluster.run("status"):
            cluster.run("accept-loss", *lost)
            with embank.connect(cluster.address, cache=NO_CACHE) as client:
                seen += f"; the advised accept-loss leaves {rows_of(client.table('ads')):,} of {ROWS:,} rows"
            seen += f" and {len(list(folder.glob('server-*/orphan-*')))} orphans"
    return False, seen


run(check)
