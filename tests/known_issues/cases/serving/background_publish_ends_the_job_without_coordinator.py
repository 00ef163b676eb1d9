"""While no coordinator answers, `publish(wait=False)` stalls the job for its whole timeout and then raises.

The loop is the guide's: train, and every so often `embank.torch.publish(url, model, wait=False)`. The coordinator is
killed. Training goes on, as promised, until the next call of `publish`, which blocks every rank and then raises
`Unavailable` into the loop. So a job that publishes dies of an outage that it would otherwise not notice.

Cause: `Cut.__init__` in python/embank/torch/_cut.py makes a `Transfers`, whose `new` (crates/admin/src/transfers.rs)
asks a coordinator for the catalog on the caller's thread. `publish` logs only the errors of its `write`.
Right: that version fails in the background, or succeeds, and the job goes on.
"""

import time

import torch
from _rig import CONTROL, run
from torch import nn

import embank
import embank.serving
import embank.torch
from harness import Cluster

TIMEOUT_S = 15


def check(folder):
    flags = ["--checkpoint-root", folder]
    with (
        Cluster(folder / "cluster", servers=2, shards=2, server_flags=flags) as cluster,
        embank.connect(cluster.address, timeout=TIMEOUT_S) as client,
    ):
        model = nn.Sequential(embank.torch.Embedding(client.table("ads", 4)), nn.Linear(4, 1))
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model[1].parameters(), 0.1))
        try:
            for step in range(1, 301):
                model(torch.arange(50)).tanh().mean().backward()
                optimizer.step()
                optimizer.zero_grad()
                if step == 150 and not CONTROL:
                    publishing.result()
                    cluster.coordinators[0].kill()
                if step % 100 == 0:
                    began = time.monotonic()
                    try:
                        publishing = embank.torch.publish(
                            folder / "served", model, wait=False, skip_if_busy=True
                        )
                    except embank.Error as error:
                        waited = time.monotonic() - began
                        return (
                            False,
                            f"at step {step}, publish(wait=False) raised after {waited:.0f} s: {error!r}",
                        )
        finally:
            if not cluster.coordinators[0].running:
                cluster.coordinators[0].start()
    return True, "the job took all of its steps"


run(check)
