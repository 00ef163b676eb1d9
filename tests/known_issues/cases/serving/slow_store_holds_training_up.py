"""While a background version goes to a slow S3, the job stands still for most of the time, also with `skip_if_busy`.

Each part of an upload takes 1.5 s. Steps take 20 ms, but once the shard has kept its fill of old rows it refuses
pushes until the next part has gone. So training goes at the store's pace for as long as the version is being written.
The documents say that a background version "pauses the job only briefly", and fails if rows change too fast.

Cause: `drop_snapshot_if_stalled` in crates/checkpoint/src/service/job.rs drops a snapshot that holds up pushes only if
nothing at all was taken from it for 2 s. A cut that no job has taken yet is dropped at once (cuts.rs).
Right: training goes on, and the version is finished or fails.
"""

import threading
import time

import numpy as np
import torch
from _rig import CONTROL, run, s3_gateways
from torch import nn

import embank
import embank.torch
from harness import Cluster

ROWS, DIM, PART_S = 600_000, 64, 1.5


def check(folder):
    [store], link, steps = s3_gateways(1), threading.Lock(), []

    def slow_down(method, key, stage):
        if (method, stage) == ("PUT", "before") and key.endswith(".rows") and not CONTROL:
            with link:
                time.sleep(PART_S)

    store.fault, flags = slow_down, ["--checkpoint-root", "s3://models"]
    with (
        Cluster(folder / "cluster", servers=2, shards=1, server_flags=flags, env=store.env) as cluster,
        embank.connect(cluster.address, cache=embank.CacheConfig(bytes=0)) as client,
    ):
        table = client.table("ads", DIM, optimizer=embank.Sgd(lr=0.1))
        for ids in np.arange(ROWS).reshape(-1, 50_000):
            table.update(ids, np.ones((len(ids), DIM), np.float32))
        model = nn.Sequential(embank.torch.Embedding(table), nn.Linear(DIM, 1))
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model[1].parameters(), 0.001))
        publishing = embank.torch.publish(
            "s3://models/ads", model, wait=False, skip_if_busy=True, dtype="f32"
        )
        while not (steps and publishing.done()):
            began = time.monotonic()
            model(torch.randint(ROWS, (10_000,))).tanh().mean().backward()
            optimizer.step()
            optimizer.zero_grad()
            steps.append(time.monotonic() - began)
    usual = np.median(steps)
    stalls = [it for it in steps if it > max(PART_S / 3, 5 * usual)]
    seen = f"steps take {usual * 1000:.0f} ms, and {len(stalls)} stalled, for {sum(stalls):.0f} s of {sum(steps):.0f}"
    return len(stalls) < 5, seen


run(check)
