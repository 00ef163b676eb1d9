"""A signal or an error in the middle of a step, while the anchors are yet to be put back."""

import pytest
import torch
from torch import nn

import embank
from embank.torch import Optimizer, WeightError, _optimizer, convert, resume, save
from known_issues import expect, known_issue


class Interruptible(torch.optim.SGD):
    """Calls `midway` once, when the weights have moved and no hook has run."""

    midway = None

    @torch.no_grad()
    def step(self, closure=None):
        for weight in self.param_groups[0]["params"]:
            weight.mul_(0.99).sub_(weight.grad, alpha=0.1)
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


def test_a_signal_handler_saves_right_after_the_push(client, tmp_path, monkeypatch):
    job, put_back = Job(client, "one"), _optimizer.put_back
    monkeypatch.setattr(_optimizer, "put_back", lambda it: (save(tmp_path, job.state), put_back(it)))
    job.step()
    job.step()


@every_way
@pytest.mark.parametrize("write", ["initialiser", "earlier copy", "decay after a lookup"])
def test_a_write_after_a_step_that_raised_is_still_refused(client, tmp_path, way, write):
    job = Job(client, way)
    anchor = next(job.model.parameters())
    earlier = anchor.detach().clone()
    job.step()
    job.interrupt_a_step()
    if write == "initialiser":
        nn.init.normal_(anchor)
    elif write == "earlier copy":
        anchor.data.copy_(earlier)
    else:
        job.loss()
        anchor.data.mul_(0.99)
    with pytest.raises(WeightError, match="has written"):
        save(tmp_path, job.state)


@pytest.mark.parametrize(
    ("way", "then"), [("one", "lookup"), ("dense first", "lookup"), ("dense first", "inner step")]
)
def test_a_write_is_refused_if_the_step_that_made_it_goes_on_to_use_the_model(client, way, then):
    """As a wrapper does that decays the weights and steps another optimizer, or evaluates a closure."""
    job = Job(client, way)
    job.dense.midway = job.loss if then == "lookup" else torch.optim.SGD(job.model.parameters(), 0.1).step
    with pytest.raises(WeightError, match="has written"):
        job.step()


@known_issue(
    "A slight write to `parameters()` right after a separate dense optimizer's step has raised goes unseen"
)
def test_a_decay_after_a_step_that_raised_is_refused(client):
    job = Job(client, "dense first")
    job.interrupt_a_step()
    for parameter in job.model.parameters():
        parameter.data.mul_(0.99)
    try:
        job.loss()
    except WeightError:
        return
    expect(False, "the rows have missed the decay")
