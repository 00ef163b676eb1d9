"""After a few seconds of a slow disk, shards stay `rebuilding` for good, and the mended server stays on trial for good.

A server's disk is slow for a moment, so the others begin to copy its shards. After 30 s it is on trial. The table goes on
growing, and the unfinished copies no longer fit. The mended server has room, still has the rows, and catches up as a
learner within a second. But it never becomes the backup again. The shards never become `healthy`, their logs are never
trimmed, and no drain or rolling restart can end. Without the slow moment the same table takes two thirds of each server.

Cause: each of two rules waits for the other. `end_move` (crates/placement/src/balance.rs) keeps a learner that is on
trial out of the pair. `SlowServers::advance_records` (slow_servers.rs) counts no period in which the learner's primary
`is_copying`, and `Monitor::handle_report` (monitor.rs) takes a primary for copying as long as its backup lacks the rows.
The trial does not lapse either, since the learner is being timed.

Right: a trial ends in bounded time, or does not hold up a shard that has no second copy.

With `--control` the table grows before the trial begins.
"""

from _rig import *
from harness.disk import FaultyDisk

HOT = np.arange(30)


def scene(folder):
    flags = ["--memory", "28MB", "--min-in-memory", 1, "--disk-reserve", "16MiB", "--copy-rate", "50kB"]
    cluster = Cluster(folder, 3, 3, server_flags=flags)
    disk = FaultyDisk(cluster.servers[0], 300)

    def warns(words):
        return any(words in it for it in client.status()["warnings"])

    def states():
        return [it["state"] for it in client.status()["shards"]]

    def trains_until(seconds, condition):
        return holds_within(seconds, lambda: [add_one(table, HOT) for _ in range(5)] and condition())

    def grow(first, last):
        for start in range(first, last, 100):
            add_one(table, np.arange(start, start + 100))

    with cluster, connect(cluster.address, 60) as client:
        table = counting(client, dim=256)
        grow(0, 23_000)
        disk.slow_down()
        assert trains_until(40, lambda: "rebuilding" in states()), "the slow server kept its shards"
        disk.speed_up()
        if not CONTROL:
            trains_until(35, lambda: warns("on trial"))
        grow(23_000, 27_000)
        if trains_until(60, lambda: set(states()) == {"healthy"}):
            return False, "every shard is healthy again"
        print(cluster.run("status"))
        return True, f"a minute later the shards are {states()}; the server is on trial: {warns('on trial')}"


main(scene)
