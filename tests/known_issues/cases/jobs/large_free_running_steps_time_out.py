"""Two free-running hosts that each step 1.2 million new ids under a `min_count` end with `UpdatesLost`.

Cause: not traced. The steps are within a host's share of a round, but are not delivered within the timeout.
Right: both hosts finish. With `--control` each step has a tenth of the ids.
"""

import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import embank
from harness import Cluster

IDS = 120_000 if "--control" in sys.argv else 1_200_000


def train(host):
    cache, random = embank.CacheConfig(wire="f32", bytes="1GiB"), np.random.default_rng(host)
    try:
        with embank.connect(cluster.address, timeout=30, cache=cache) as client:
            table = client.table("wide")
            with client.job("large", [table], host=host, hosts=2, synchronous=False) as job:
                for _ in range(5):
                    job.step([(table, random.integers(0, 2**62, IDS), random.standard_normal((IDS, 1), "f"))])
    except embank.Error as error:
        print(repr(error))
        return True


with (
    tempfile.TemporaryDirectory() as folder,
    Cluster(Path(folder), servers=3, shards=1, coordinator_flags=["--failure-timeout", 10]) as cluster,
    embank.connect(cluster.address) as owner,
    ThreadPoolExecutor() as pool,
):
    owner.table("wide", dim=1, retention=embank.Retention(min_count=2))
    errors = list(pool.map(train, range(2)))
sys.exit(any(errors))
