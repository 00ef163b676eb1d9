"""A kill between rows.save and dcp.save still leaves no checkpoint that loads: at the first save after moving in, or with tables=False.

Promise (torchrec.md): "a restart gets those that belong with the checkpoint that it loads, so a kill at any time leaves a pair".
Cause: once folder/embank has a save, `restore` no longer imports TorchRec's checkpoint, which is still in force.
And a save without tables removes the one before it whatever `keep` is.
Right: both restarts train on.
`--control` is killed before that rows.save.
"""

import subprocess
import sys
import tempfile
import embank

HEAD = """
import os, sys, torch, torchrec, embank, embank.torchrec, torch.distributed as dist, torch.distributed.checkpoint as dcp
from torchrec.distributed import DistributedModelParallel
address, folder, control = *sys.argv[1:3], sys.argv[3] == "True"
dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        kinds = dict(a="SUM", b="SUM", c="SUM")
        tables = [torchrec.EmbeddingBagConfig(20, 4, n, feature_names=[n], pooling=torchrec.PoolingType[k]) for n, k in kinds.items()]
        self.bags, self.top = torchrec.EmbeddingBagCollection(tables, device=torch.device("meta")), torch.nn.Linear(12, 1)
    def forward(self):
        return self.top(self.bags(torchrec.KeyedJaggedTensor(list("abc"), torch.arange(6), lengths=torch.ones(6).long())).values())
def build(moved=True):
    rows = embank.torchrec.Rows(embank.connect(address)) if moved else None
    return DistributedModelParallel(Model(), sharders=rows and rows.sharders()), rows
def train(steps):
    for _ in range(steps):
        model().square().sum().backward()
        model.fused_optimizer.step()
def save(): dcp.save({"model": model}, checkpoint_id=folder)
def load(): dcp.load({"model": model}, checkpoint_id=folder)
"""


def run(program):
    done = subprocess.run(
        [sys.executable, "-c", HEAD + program, client.address, folder, str("--control" in sys.argv)],
        capture_output=True,
        text=True,
    )
    if done.returncode not in (0, -9) and "RowsMismatch" not in done.stderr:
        print(done.stderr[-1500:]), sys.exit(2)
    return (
        done.stdout.strip()
        if done.returncode <= 0
        else "refused: " + done.stderr.rpartition("RowsMismatch")[2][:200]
    )


with tempfile.TemporaryDirectory() as folder, embank.local() as client:
    run("model, _ = build(False); train(5); save()")
    run(
        "model, rows = build(); rows.restore(folder, optimizer_state=False); load(); train(5); control or rows.save(folder); os.kill(os.getpid(), 9)"
    )
    first = run(
        "model, rows = build(); rows.restore(folder, optimizer_state=False); load(); train(1); print('fine')"
    )
with tempfile.TemporaryDirectory() as folder, embank.local() as client:
    run(
        "model, rows = build(); train(5); rows.save(folder, tables=False); save(); train(5); control or rows.save(folder, tables=False); os.kill(os.getpid(), 9)"
    )
    second = run(
        "model, rows = build(); rows.restore(folder, tables='skip ahead'); load(); train(1); print('fine')"
    )
print("after moving in:", first, "\nwith tables=False:", second)
sys.exit(int((first, second) != ("fine", "fine")))
