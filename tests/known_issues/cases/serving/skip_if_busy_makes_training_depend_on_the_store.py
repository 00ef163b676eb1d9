"""With `skip_if_busy`, a synchronous job's trained rows depend on how quick S3 is, and nothing counts that.

The same job of two hosts runs twice, and calls `publish(wait=False, skip_if_busy=True)` at the same steps. In one run
S3 is slow, so the second call publishes nothing. It then skips its drain too, and the job ends with other rows, while
`unrepeatable_events` is 0.

Cause: `publish` in python/embank/torch/_publish.py returns before it makes its `Cut`, which is what drains.
Right: the same bits, or a count above 0.
"""

import hashlib
import json
import time

import numpy as np
import torch
import torch.distributed as dist
from _rig import CONTROL, as_rank, on_ranks, run, s3_gateways
from torch import nn

import embank
import embank.torch
from harness import Cluster

ROWS = 3000


def train(rank, folder, address, speed):
    with embank.connect(address, cache=embank.CacheConfig(shared=False)) as client:
        torch.manual_seed(0)
        table, rng = client.table("ads", 8), np.random.default_rng(rank)
        model = nn.parallel.DistributedDataParallel(
            nn.Sequential(embank.torch.Embedding(table), nn.Linear(8, 1))
        )
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.module[1].parameters(), 0.01))
        loader = [torch.from_numpy(rng.zipf(1.2, 256) % ROWS) for _ in range(600)]
        for step, ids in enumerate(embank.torch.prefetch(loader, model), 1):
            (model(ids) - torch.randn(256, 1)).square().mean().backward()
            optimizer.step()
            optimizer.zero_grad()
            if step in (300, 500):
                publishing = embank.torch.publish(
                    f"s3://models/{folder.name}", model, wait=False, skip_if_busy=True
                )
                if speed == "quick":
                    publishing.result()
        (folder / "trained").touch()
        optimizer.drain()
        dist.barrier()
        digest = hashlib.sha256(table.read(np.arange(ROWS))[0]).hexdigest()[:8]
        (folder / f"result-{rank}").write_text(json.dumps([digest, table.stats().unrepeatable_events]))


def check(folder):
    [store], results = s3_gateways(1), []

    def stall(*_):
        while speed == "slow" and not (place / "trained").exists():
            time.sleep(0.05)

    for number, speed in enumerate(["quick", "quick" if CONTROL else "slow"]):
        place, store.fault = folder / f"run-{number}", stall
        with Cluster(place / "cluster", servers=2, shards=2) as cluster:
            on_ranks(2, __file__, place, cluster.address, speed)
        results += [json.loads((place / f"result-{rank}").read_text()) for rank in (0, 1)]
    digests, events = [results[0][0], results[2][0]], sum(it[1] for it in results)
    return digests[0] == digests[
        1
    ] or events > 0, f"the runs' rows are {digests}, with {events} unrepeatable events"


as_rank(train)
run(check)
