"""How soon gigabytes of rows recover from destroyed servers, and what training keeps meanwhile."""

import argparse
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from filled_cluster import FilledCluster, Job, Node
from recovery import disk_bytes
from runner import Options, save

from testing.audit.hosts import PATH, sandboxed

Figures = Iterator[tuple[str, float]]


def lost() -> None:
    """Servers are destroyed with their disks. All share this machine's disk, unless --data is in memory.

    copy       One shard of 3 GB is rebuilt: idle, and then under training
    two        With archives, both full copies of such a shard are lost. A restart of both is the measure
    alone      One of 12 servers at 400 Mbit/s is lost, and after the rebuild its neighbour
    newcomer   The same first loss, just after another server has joined
    attrition  Under training, one of 12 servers of 2 GB is lost and replaced each minute

    Training is a synchronous job of two hosts, with 13,312 skewed ids each and a model of 50 ms. A run fails
    unless each update was applied once. It needs 32 cores, 64 GB of memory and 100 GB of disk.
    """
    parser = Options(lost)
    parser.add("--scale", 1.0, "of the rows")
    parser.add("--losses", 20, "in attrition")
    parser.add("--every", 60.0, "seconds between them")
    parser.add("--data", None, "where the servers keep their files")
    parser.add("--one", None, argparse.SUPPRESS)
    options = parser.parse(TRIALS)
    if options.one:
        if options.one == "two":
            os.environ["EMBANK_TOLERATE"] = "2"
        trial, servers, shards, gigabytes = TRIALS[options.one]
        cluster = FilledCluster(Path(options.data), servers, shards, gigabytes * options.scale)
        figures = {name: round(it, 3) for name, it in trial(cluster, options)}
        cluster.check()
        return save(f"lost_{options.one}", {"tolerate": os.environ["EMBANK_TOLERATE"]} | figures)
    for name in options.names:
        with tempfile.TemporaryDirectory(dir=options.data) as folder:
            command = sandboxed([sys.executable, *sys.argv, "--one", name, "--data", folder], ["ip"])
            subprocess.run(command, env=os.environ | {"PATH": PATH}, check=True)


def lose(cluster: FilledCluster, server: Node) -> tuple[float, float]:
    """The seconds until every shard has all its holders again, and those of them spent on copying."""
    cluster.destroy(server)
    waited = cluster.seconds_until(
        lambda status: (
            cluster.is_whole(status)
            or any(it["rebuild"] and it["rebuild"]["phase"] != "waiting" for it in status["shards"])
        )
    )
    copied = cluster.seconds_until(cluster.is_whole)
    return waited + copied, copied


def copy(cluster: FilledCluster, _: argparse.Namespace) -> Figures:
    yield "idle_s", lose(cluster, cluster.holders()[0])[1]
    cluster.add()
    cluster.settle()
    with Job(cluster) as job:
        calm, seconds = job.calm_speed(6), []
        speed, longest = job.watch(lambda: seconds.extend(lose(cluster, cluster.holders()[0])))
    yield from {"training_s": seconds[1], "whole_s": seconds[0], "keeps": speed / calm}.items()
    yield "longest_s", longest


def two(cluster: FilledCluster, _: argparse.Namespace) -> Figures:
    def restart() -> None:
        for server in full:
            server.process.kill()
        for server in full:
            server.wait()
            server.spawn()

    # A new holder gets the rows themselves, as an old one has them. The first ones have only a log.
    for server in list(cluster.servers):
        cluster.add()
        cluster.destroy(server)
        cluster.settle(1)
    with Job(cluster) as job:
        job.calm_speed(10)
        for role, server in zip(("primary", "backup", "archive"), cluster.holders(), strict=True):
            status = Path(f"/proc/{server.pid}/status").read_text()
            yield f"{role}_ram_mb", int(re.search(r"VmRSS:\s*(\d+)", status)[1]) * 1024 // 10**6
            yield f"{role}_disk_mb", disk_bytes(server) // 10**6
        full = cluster.holders()[:2]
        cluster.forget_pages()
        yield "restart_s", job.watch(lambda: (restart(), job.await_steps(5)))[1]
        cluster.settle()
        # They are the archive's next partners. Added sooner, they would have stood in during the restart.
        for _ in range(2):
            cluster.add()
        cluster.settle()
        full = cluster.holders()[:2]
        cluster.forget_pages()
        began = time.monotonic()
        yield "two_lost_s", job.watch(lambda: (cluster.destroy(*full), job.await_steps(5)))[1]
        cluster.seconds_until(cluster.is_whole)
        yield "whole_s", time.monotonic() - began


def alone(cluster: FilledCluster, _: argparse.Namespace) -> Figures:
    cluster.cap(400)
    yield "whole_s", lose(cluster, cluster.servers[1])[0]
    cluster.settle()
    yield "after_a_second_loss_s", lose(cluster, cluster.servers[1])[0]


def newcomer(cluster: FilledCluster, _: argparse.Namespace) -> Figures:
    cluster.cap(400)
    cluster.add()
    time.sleep(1)
    yield "whole_s", lose(cluster, cluster.servers[1])[0]


def attrition(cluster: FilledCluster, options: argparse.Namespace) -> Figures:
    def lose_and_replace() -> None:
        for _ in range(options.losses):
            end = time.monotonic() + options.every
            cluster.destroy(random.choice(cluster.servers))
            cluster.add()
            exposed.append(cluster.seconds_until(cluster.is_whole))
            cluster.seconds_until(lambda _, end=end: time.monotonic() > end)

    exposed = []
    with Job(cluster) as job:
        before = job.calm_speed(options.every / 4)
        speed, longest = job.watch(lose_and_replace)
        cluster.settle()
        after = job.calm_speed(options.every / 4)
    yield from {"steps_per_s_before": before, "after": after, "keeps": speed / max(before, after)}.items()
    yield from {"longest_s": longest, "whole_mean_s": sum(exposed) / len(exposed)}.items()
    yield "whole_most_s", max(exposed)
    yield "slow_verdicts", cluster.coordinator.log.read_text().count("much slower than its peers")


# Each trial's servers, shards, and gigabytes of rows in one copy.
TRIALS = {
    "copy": (copy, 3, 1, 3.0),
    "two": (two, 3, 1, 3.0),
    "alone": (alone, 12, 48, 2.7),
    "newcomer": (newcomer, 12, 48, 2.7),
    "attrition": (attrition, 12, 48, 12.0),
}
