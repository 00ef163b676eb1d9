"""Other ways to a table's rows than a plain call: compiled, recomputed, prefetched, or with other tables."""

from functools import partial

import torch
import torch.utils.checkpoint
from torch import nn

import embank.torch
from scenarios.actions import clip
from scenarios.outcomes import each_of, needs_small_tables, refused
from scenarios.run import ALL_IDS, DIM, LR, ROWS, Model

compile_whole = partial(torch.compile, backend="aot_eager", fullgraph=True)


@each_of("backend", ["aot_eager", "inductor"])
def test_compile_to_one_graph_and_clip(run, backend):
    return run.start(wrap=partial(compile_whole, backend=backend)).train(clip)


def test_a_compiled_step_and_compiled_clipping(run):
    run.start(partial(torch.optim.SGD, lr=LR, foreach=True), "dense first")
    run.step = torch.compile(run.step, backend="aot_eager")
    return run.train(torch.compile(clip, backend="aot_eager"))


def test_a_compiled_model_that_is_called_twice_and_frozen_later(run):
    run.start(wrap=lambda model: compile_whole(lambda ids: model(ids) + model(ids)))
    run.train(lambda run: (run.loss() + run.loss()).backward())
    run.model.users.requires_grad_(False)
    run.train()


def test_a_compiled_model_and_backward_for_some_weights(run):
    run.start(wrap=compile_whole)
    run.train(lambda run: run.loss().backward(inputs=[run.model.top.weight, run.model.items.weight]))


@needs_small_tables
def test_a_compiled_model_that_reads_the_weight(run):
    def wrap(model):
        return torch.compile(lambda ids: model(ids) + model.items.weight.detach().sum(), backend="aot_eager")

    run.start(wrap=wrap).train()


@refused
def test_torch_export(run):
    return torch.export.export(run.start().model, (ALL_IDS,), strict=False).module()(ALL_IDS).detach()


def test_activation_checkpointing(run):
    run.start(wrap=lambda model: partial(torch.utils.checkpoint.checkpoint, model, use_reentrant=False))
    run.train(clip)


def test_prefetch(run):
    first = torch.randint(ROWS, (8, 3), generator=run.start().data)
    loader = [first, first.roll(1), first.roll(2), first // 2]
    if run.is_converted:
        loader = embank.torch.prefetch(loader, {run.model.users: lambda ids: ids[:, 0]})
    for ids in loader:
        run.dense.zero_grad()
        run.model(ids).sum().backward()
        run.step()


class Fields(Model):
    """One id for each table, so that they can share an autograd node."""

    def __init__(self):
        super().__init__()
        self.users, self.items = nn.Embedding(ROWS, DIM), nn.Embedding(ROWS, DIM)

    def forward(self, ids, tables=2):
        hidden = self.users(ids[:, 0]).mul_(2) + (self.items(ids[:, 1]) if tables > 1 else 0)
        return self.top(hidden.tanh()).sum(1)


def test_tables_that_are_fetched_together(run):
    run.start(rule="adagrad", model=Fields())
    return run.train(clip), run.train(lambda run: len(run.gradients()), tables=1)


def test_tables_in_a_collection(run):
    def add_a_pass_and_clip(run):
        run.loss().backward()
        return clip(run)

    def call(ids):
        rows = run.model.both({"users": ids[:, 0], "items": ids[:, 1]})
        return model.top((rows["users"] * 2 + rows["items"]).tanh()).sum(1)

    model = run.start(rule="adagrad", model=Fields(), order=None).model
    if run.is_converted:
        both = embank.torch.EmbeddingBagCollection({"users": model.users.table, "items": model.items.table})
        run.model, run.call = nn.ModuleDict({"both": both, "top": model.top}), call
    run.optimize()
    return run.train(add_a_pass_and_clip)
