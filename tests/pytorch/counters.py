"""A job whose rows count its steps."""

from contextlib import contextmanager

import torch
from torch import nn

import embank
from embank.torch import Optimizer, convert

IDS = torch.arange(10)


def counters(client, *names, frozen=()):
    tables = {it: nn.Embedding.from_pretrained(torch.zeros(len(IDS), 1), it in frozen) for it in names}
    return convert(nn.ModuleDict(tables), client, optimizer=embank.Sgd(1.0), if_exists="keep")


class Counting:
    def __init__(self, client, *names, frozen=()):
        self.model = counters(client, *names, frozen=frozen)
        self.optimizer, self.state = Optimizer(self.model), {"model": self.model}

    def train(self, *names, steps=1):
        for _ in range(steps):
            self.optimizer.zero_grad()
            sum(-self.model[it](IDS).sum() for it in names).backward()
            self.optimizer.step()
        self.optimizer.drain()


@contextmanager
def program(cluster, *names, frozen=()):
    """It has a client of its own, and so knows nothing of earlier ones."""
    with embank.connect(cluster.address) as client:
        yield Counting(client, *names, frozen=frozen)


def counts(cluster, *names):
    with embank.connect(cluster.address) as client:
        return [client.table(it).read(IDS)[0].mean().item() for it in names]
