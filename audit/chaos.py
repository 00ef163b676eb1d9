"""One seeded run: a cluster under load meets episode after episode, and is then read to the end.

The seed fixes the table's bounds, the episodes, their victims and durations, and the workers'
rows. It cannot fix how real processes interleave, so a violation's evidence is the record.
"""

import os
import random
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from audit import clocks, oracle, workers
from audit.cluster import BEACON, Cluster
from audit.episodes import STORIES, Episode
from audit.hosts import Network
from audit.liveness import SLACK_S
from audit.record import Recorder

_BOUNDS = [
    oracle.Bounds(read_bound=32, write_bound=4, adaptive=False),
    oracle.Bounds(read_bound=256, write_bound=16, adaptive=True),
    oracle.Bounds(read_bound=4, write_bound=1, adaptive=False),
    oracle.Bounds(read_bound=128, write_bound=8, adaptive=False),
]


def bounds_for(seed: int) -> oracle.Bounds:
    return _BOUNDS[seed % len(_BOUNDS)]


def stories_for(seed: int, count: int) -> list[str]:
    """Deals from a shuffled deck, so that a long run tells every story."""
    draw = random.Random(seed)
    decks = (draw.sample(STORIES, len(STORIES)) for _ in range(count // len(STORIES) + 1))
    return [story for deck in decks for story in deck][:count]


def run(out: Path, seed: int, stories: Sequence[str], haste: float) -> None:
    """Leaves records and logs in `out`. Must be the first process of a sandbox."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    network = Network()
    clocks.start_beacon(BEACON)
    recorder, bounds = Recorder(out, "operator", BEACON), bounds_for(seed)
    with recorder.call("run", name=f"of seed {seed}"):
        cluster = Cluster(out, network, recorder, bounds, seed, haste)
        cluster.start()
        time.sleep(1.0)
        for index, story in enumerate(stories):
            Episode(cluster, random.Random(f"{seed} {index}")).play(story)
            time.sleep(0.5)
            cluster.replace_leavers()
        _finish(cluster, bounds)


def _finish(cluster: Cluster, bounds: oracle.Bounds) -> None:
    operator = cluster.operator
    saved = operator.checkpoint()
    # Trainers fall idle with updates in hand, which must leave without a flush.
    for role in workers.TRAINERS:
        cluster.workers[role].send(signal.SIGUSR1)
    time.sleep(max(role.max_age for role in workers.ROLES.values()) + SLACK_S + 0.3)
    operator.read_everything(bounds)
    cluster.dismiss(*workers.TRAINERS, "bulk", "sentry", "observer")
    operator.read_everything(bounds)
    # A trainer and the reader carry on through the restores, and must be told.
    cluster.hire("cached")
    operator.restore_each(bounds, settle_s=SLACK_S)
    cluster.dismiss("cached", "reader")
    operator.await_redundancy(cluster.supervise)
    if not saved:
        raise RuntimeError("a calm cluster failed to save a checkpoint")
