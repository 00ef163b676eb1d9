"""After a void step under `in_backward`, the objecting rank's next, fresh gradient is reported as late.

Cause: an objection hands over no table, so the cache keeps all their dates. `_note_push` clears `is_dated`
all the same, so `zero_grad` takes none back. Expiry waits for it, and the table's next gradient inherits it.
Right: after a drain and a pause, nobody is warned. With `--control` there is no NaN.
"""

import subprocess
import sys
import tempfile
import warnings
from pathlib import Path

import torch
import torch.distributed as dist

import embank
from embank.torch import Embedding, Optimizer
from harness import Cluster, keep_training, wait_until

TTL, RULE = 4, {"dim": 1, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}


def train(address, store, rank):
    dist.init_process_group("gloo", init_method=f"file://{store}", rank=rank, world_size=2)
    with embank.connect(address, timeout=60) as client, warnings.catch_warnings(record=True) as heard:
        warnings.simplefilter("always", embank.StalenessWarning)
        ads, users = model = torch.nn.ModuleList(Embedding(client.table(it)) for it in ("ads", "users"))
        optimizer = Optimizer(model, in_backward=True)

        def step(module, factor=1.0):
            optimizer.zero_grad()
            try:
                (module(torch.tensor([rank])).sum() * factor).backward()
                optimizer.step()
            except ValueError:
                print("rank", rank, "skips the batch")

        step(ads)
        step(ads, torch.nan if rank == 1 and "--control" not in sys.argv else 1.0)
        step(users)
        optimizer.drain()
        with embank.connect(address, timeout=60) as other:  # During a pause, a later row expires.
            (theirs := other.table("ads")).update([9 + rank], torch.ones(1, 1).numpy())
            theirs.flush()
            wait_until(lambda: theirs.read([9 + rank])[0][0, 0] == 0, "its expiry", 30)
        step(ads)
        optimizer.drain()
    late = [str(it.message) for it in heard if "expir" in str(it.message)]
    print("rank", rank, "was told", late)
    Path(f"{store}-{rank}").write_text("".join(late))


if "--rank" in sys.argv:
    train(sys.argv[2], sys.argv[3], int(sys.argv[4]))
    sys.exit()

with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch), 2, 1) as cluster:
    with embank.connect(cluster.address, timeout=60) as client:
        client.table("ads", **RULE, retention=embank.Retention(ttl=TTL))
        client.table("users", **RULE)
        with keep_training(cluster.address, "ads"):
            command = [sys.executable, __file__, "--rank", cluster.address, f"{scratch}/store"]
            ranks = [subprocess.Popen([*command, it, *sys.argv[1:]]) for it in "01"]
            assert [it.wait() for it in ranks] == [0, 0]
    is_warned = any(it.read_text() for it in Path(scratch).glob("store-[01]"))
sys.exit(is_warned)
