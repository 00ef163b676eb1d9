"""A signal or an error in the middle of a step."""

import pytest
import torch
from torch import nn

import embank
from embank.torch import Optimizer, WeightError, convert, resume, save


class Interruptible(torch.optim.SGD):
    """Calls `midway` once, when the weights have moved."""

    midway = None

    @torch.no_grad()
    def step(self, closure=None):
        super().step(closure)
        midway, self.midway = self.midway, None
        if midway:
            midway()


class Job:
    def __init__(self, client, way):
        torch.manual_seed(0)
        plain = nn.Sequential(nn.Embedding(4, 4), nn.Linear(4, 1))
        self.model = convert(nn.ModuleList([plain, nn.Embedding(4, 1)]), client, optimizer=embank.Sgd(0.1))
        self.dense = Interruptible(self.model.parameters(), lr=0.1)
        ours = Optimizer(self.model, dense=self.dense if way == "one" else None)
        self.optimizers = {
            "one": [ours],
            "dense first": [self.dense, ours],
            "rows first": [ours, self.dense],
        }[way]
        self.state = {"model": self.model, "optimizer": ours}

    def loss(self):
        return sum(it(torch.arange(4)).sum() for it in self.model)

    def step(self):
        for it in self.optimizers:
            it.zero_grad()
        self.loss().backward()
        for it in self.optimizers:
            it.step()

    def interrupt_a_step(self):
        self.dense.midway = interrupt
        with pytest.raises(KeyboardInterrupt):
            self.step()


def interrupt():
    raise KeyboardInterrupt


every_way = pytest.mark.parametrize("way", ["one", "dense first", "rows first"])


@every_way
@pytest.mark.parametrize("then", ["save", "evaluate", "train"])
def test_a_dense_step_that_raises_does_not_pass_for_a_write(client, tmp_path, way, then):
    job = Job(client, way)
    job.interrupt_a_step()
    {"save": lambda: save(tmp_path, job.state), "evaluate": job.loss, "train": job.step}[then]()
    job.step()


@every_way
def test_a_signal_handler_saves_during_the_dense_step(client, tmp_path, way):
    job = Job(client, way)
    job.dense.midway = lambda: save(tmp_path, job.state)
    job.step()
    job.step()
    assert resume(tmp_path, job.state, tables="roll back") is not None


@every_way
def test_a_signal_handler_takes_a_state_dict_during_the_dense_step(client, way):
    job = Job(client, way)
    job.dense.midway = job.model.state_dict
    job.step()
    job.step()


@every_way
@pytest.mark.parametrize("write", [nn.init.normal_, lambda it: it.data.mul_(0.99)], ids=["init", "decay"])
def test_a_write_after_a_step_that_raised_is_still_refused(client, way, write):
    job = Job(client, way)
    job.interrupt_a_step()
    with pytest.raises(WeightError, match="cannot be set"):
        write(next(job.model.parameters()))
