"""A model with a frozen table that another job trained publishes every version under that other job's step.

One job trains a table for 300 steps. A second uses it frozen beside a table of its own, and publishes after 10, 20 and
30 steps. All three versions say `step` 300, in `Reader.step` and in every gRPC answer.

Cause: `write` in python/embank/torch/_publish.py takes the highest of the tables' own counts of steps
(`Moment.steps`), which count whoever trained them, and not the steps of this job.
Right: a version's step is the number of steps that its job has taken.
"""

import torch
from _rig import CONTROL, run
from torch import nn

import embank
import embank.serving
import embank.torch
from harness import Cluster


def trainer(model):
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model["head"].parameters(), 0.1))

    def train(steps):
        for _ in range(steps):
            rows = sum(it(torch.arange(50)) for name, it in model.items() if name != "head")
            model["head"](rows).tanh().mean().backward()
            optimizer.step()
            optimizer.zero_grad()

    return train


def model_of(client, *names):
    tables = {name: embank.torch.Embedding(client.table(name, 4)) for name in names}
    return nn.ModuleDict(tables | {"head": nn.Linear(4, 1)})


def check(folder):
    steps = []
    with Cluster(folder / "cluster", servers=2, shards=2) as cluster:
        with embank.connect(cluster.address) as client:
            trainer(model_of(client, "users"))(0 if CONTROL else 300)
        with embank.connect(cluster.address) as client:
            model = model_of(client, "users", "ads")
            model["users"].requires_grad_(False)
            train = trainer(model)
            for _ in range(3):
                train(10)
                embank.torch.publish(folder / "served", model)
                steps.append(embank.serving.Reader(folder / "served").step)
    return steps == [10, 20, 30], f"the versions of steps 10, 20 and 30 say {steps}"


run(check)
