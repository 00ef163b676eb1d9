"""A trainer that is paused inside `publish` later adds a version of its own dense weights and its successor's rows.

A job is frozen in a waiting `publish` at step 10. It is started again elsewhere from its last save with "skip ahead",
and trains 50 more steps. The old process then thaws. Its `publish` succeeds, and readers serve a version that says
step 10 and has the dense weights of step 10, with the rows of step 60. Only one job has published to the URL.

Cause: with `wait=True`, `publish` in python/embank/torch/_publish.py makes a `Cut` that holds nothing, and
`Writer::write` in crates/admin/src/publish.rs never compares the snapshots with the cut's moments. So a snapshot that
begins late, or again, has whatever rows there are by then. With `wait=False`, `Cut::check` catches that.
Right: that version has the rows of step 10, or fails.
"""

import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import torch
from _rig import CONTROL, run, s3_gateways
from torch import nn

import embank
import embank.serving
import embank.torch
from harness import Cluster
from harness.process import pause

URL = "s3://models/ads"


def job(client, folder, steps):
    """Each step lowers every row, and the dense weight, by one."""
    table = client.table("ads", 2, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
    model = nn.ModuleDict({"ads": embank.torch.Embedding(table)})
    model.bias = nn.Parameter(torch.zeros(()))
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD([model.bias], 1.0))
    state = {"model": model, "optimizer": optimizer}
    embank.torch.resume(folder / "run", state, tables="skip ahead")
    for _ in range(steps):
        (model["ads"](torch.arange(50)).sum() + model.bias).backward()
        optimizer.step()
        optimizer.zero_grad()
    client.flush()
    embank.torch.save(folder / "run", state, tables=False)
    return model


def check(folder):
    [store], is_frozen = s3_gateways(1), threading.Event()

    def freeze(method, key, stage):
        if not is_frozen.is_set():
            pause(first.pid)
            is_frozen.set()

    flags = ["--checkpoint-root", "s3://models"]
    with Cluster(folder / "cluster", servers=2, shards=2, server_flags=flags, env=store.env) as cluster:
        first = subprocess.Popen([sys.executable, __file__, "--first", cluster.address, str(folder)])
        try:
            store.fault = freeze
            assert is_frozen.wait(60), "the first job never publishes"
            with embank.connect(cluster.address) as client:
                job(client, folder, 0 if CONTROL else 50)
            os.kill(first.pid, signal.SIGCONT)
            first.wait(60)
        finally:
            first.kill()
    if not any("version-" in it for it in store.objects):
        assert not CONTROL, "the version has failed"
        return True, "the thawed job's version has failed"
    reader = embank.serving.Reader(URL)
    dense, rows = -float(reader.dense()["bias"]), sorted({-float(it) for it in reader.lookup(range(50)).flat})
    return rows == [
        dense
    ], f"the version says step {reader.step}: dense weights of step {dense}, rows of {rows}"


if "--first" in sys.argv:
    with embank.connect(sys.argv[2]) as client:
        embank.torch.publish(URL, job(client, Path(sys.argv[3]), 10), dtype="f32")
else:
    run(check)
