"""The program behind `pickles-of-0.4.zip`, which release 0.4 wrote.

To add a release's own, run this with that release's Python: `python earlier_pickles.py FOLDER`. Zip FOLDER
without the cluster's logs, locks, `room` and `.spare`.
"""

import os
import pickle
import sys
import warnings

import torch
from earlier_saves import IDS, RULE, Model
from torch import nn
from torch.utils.data import DataLoader

import embank
import embank.torch


class Whole(Model):
    """Takes its ids as an argument, so that it learns where they are, and pickles that too."""

    def __init__(self, client):
        super().__init__(client, seed=0)
        self.bag = nn.EmbeddingBag(len(IDS), 1)
        embank.torch.convert(self, client, optimizer=RULE, init=embank.Zeros())
        self.hashed_bag = embank.torch.EmbeddingBag(client.table("hashed_bag", 1, optimizer=RULE))

    def forward(self, ids):
        return super().forward() + self.bag(ids) + self.hashed_bag(ids)


def train(model):
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.01))
    for _ in range(3):
        optimizer.zero_grad()
        (model(IDS[:, None]) - 1).square().mean().backward()
        optimizer.step()
    optimizer.zero_grad()
    optimizer.drain()
    return optimizer


@torch.no_grad()
def outputs(model):
    return model(IDS[:, None])


class Pickler:
    """A module for `torch.save` and `torch.load` that leaves the client out, whose address changes."""

    def __init__(self, client):
        class Writer(pickle.Pickler):
            def reducer_override(self, value):
                return (the_client, ()) if value is client else NotImplemented

        class Reader(pickle.Unpickler):
            def find_class(self, module, name):
                return (lambda: client) if name == "the_client" else super().find_class(module, name)

        self.__name__, self.Pickler, self.Unpickler = "pickle", Writer, Reader


def the_client():
    """Stands for the client in a pickle."""


def write(client):
    model = Whole(client)
    optimizer = train(model)
    torch.save(model.state_dict(), "state.pt")
    torch.save((model, optimizer), "model.pt", pickle_module=Pickler(client))
    torch.save(outputs(model), "outputs.pt")
    model.loaders = [embank.torch.prefetch(it, model) for it in (DataLoader(IDS, 2), list(IDS.split(2)))]
    torch.save(model, "loaders.pt", pickle_module=Pickler(client))


if __name__ == "__main__":
    import earlier_pickles  # The pickle must not name `__main__`.

    warnings.simplefilter("ignore")
    os.makedirs(sys.argv[1])
    os.chdir(sys.argv[1])
    with embank.local("cluster", shards=1, cache=embank.CacheConfig(bytes=0)) as client:
        earlier_pickles.write(client)
