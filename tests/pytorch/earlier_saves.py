"""The job behind each `saves-format-N.zip`, which a build of that format wrote.

To add a release's own, run this with that release's Python: `python earlier_saves.py FOLDER`. Zip FOLDER
without the clusters' logs, locks, `room` and `.spare`. Use the oldest PyTorch, which cannot read a newer
one's distributed checkpoints.
"""

import os
import sys
import warnings

import torch
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict

import embank
import embank.torch

IDS = torch.arange(12)
RULE = embank.Adagrad(0.1)
NO_TABLES = {"url": "", "checkpoint": 0, "details": "", "step": 0}


class Model(nn.Module):
    """Has a table of every kind, between dense layers."""

    def __init__(self, client, seed):
        super().__init__()
        torch.manual_seed(seed)

        def table(name, dim):
            return client.table(name, dim, optimizer=RULE, init=embank.Normal(0, 0.5, seed=1))

        self.bottom = nn.Linear(4, 4)
        self.small, self.tied, self.large, self.outgrown = (nn.Embedding(len(IDS), 4) for _ in range(4))
        self.tied.weight = self.small.weight
        self.frozen = nn.Embedding.from_pretrained(torch.linspace(-1, 1, 48).view(-1, 4).round(decimals=2))
        options = {"optimizer": RULE, "init": embank.Zeros(), "if_exists": "keep"}
        embank.torch.convert(self, client, include=lambda name, _: name != "large", **options)
        embank.torch.convert(self, client, small_table_bytes=0, **options)
        self.hashed = embank.torch.Embedding(table("hashed", 4))
        self.bags = embank.torch.EmbeddingBagCollection(
            {"a": table("a", 4), "b": table("b", 2), "c": table("c", 4)}
        )
        self.top = nn.Linear(14, 1)

    def forward(self):
        rows = self.small(IDS) * self.large(IDS) + self.tied(IDS.flip(0)) + self.outgrown(IDS + 6)
        rows = rows + self.frozen(IDS)
        pooled = self.bags(dict.fromkeys("abc", IDS * 2**40)).values()
        return self.top(torch.cat([self.bottom(rows + self.hashed(IDS * 2**40)), pooled], 1))


class Job:
    """Has one optimizer, or else a dense one and the rows'."""

    def __init__(self, client, has_one_optimizer, seed=0):
        self.model = Model(client, seed)
        self.dense = torch.optim.Adam(self.model.parameters(), 0.01)
        self.sparse = embank.torch.Optimizer(self.model, dense=self.dense if has_one_optimizer else None)
        self.optimizers = {"sparse": self.sparse} | ({} if has_one_optimizer else {"dense": self.dense})
        self.schedule = torch.optim.lr_scheduler.CosineAnnealingLR(self.sparse, 10)
        self.state = {"model": self.model, **self.optimizers, "schedule": self.schedule}

    def train(self):
        for _ in range(3):
            self.model.zero_grad()
            (self.model() - 1).square().mean().backward()
            for it in reversed(self.optimizers.values()):
                it.step()
            self.schedule.step()
        self.model.zero_grad()
        self.sparse.drain()
        return self.outputs()

    @torch.no_grad()
    def outputs(self):
        return self.model()

    def distributed_state(self, tables):
        model, dense = get_state_dict(self.model, self.dense)
        return self.state | {"tables": tables, "model": model, "dense": dense}


def write(name, has_one_optimizer):
    """The cluster is left at the saved step."""
    with embank.local(f"{name}/cluster", shards=1, cache=embank.CacheConfig(bytes=0)) as client:
        job = Job(client, has_one_optimizer)
        saved = job.train()
        embank.torch.save(f"{name}/save", job.state | {"step": 3})
        tables = embank.torch.save_tables(job.model, f"{name}/tables") | {"url": f"{name}/tables"}
        states = {key: it.state_dict() for key, it in job.state.items()}
        torch.save(states | {"tables": tables}, f"{name}/states.pt")
        if not has_one_optimizer:
            dcp.save(job.distributed_state(tables), checkpoint_id=f"{name}/distributed")
    with embank.local(shards=1, cache=embank.CacheConfig(bytes=0)) as client:
        job = Job(client, has_one_optimizer)
        assert torch.equal(job.train(), saved)
        torch.save({"saved": saved, "trained on": job.train()}, f"{name}/outputs.pt")


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    os.makedirs(sys.argv[1])
    os.chdir(sys.argv[1])
    write("two-optimizers", False)
    write("one-optimizer", True)
