"""What the shared autograd node must not change, and what several ranks are refused in time."""

import gc
from weakref import ref

import pytest
import torch
from ranks import on_ranks
from torch import nn
from torch.distributed.algorithms.join import Join
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

import embank.torch
from scenarios.outcomes import each_of, refused
from scenarios.run import Model


@each_of("table", ["trained", "frozen", "unused"])
def test_a_kept_loss_keeps_no_rows(run, table):
    run.start().model.items.requires_grad_(table != "frozen")
    if table == "unused":
        run.model.items.register_forward_hook(lambda _module, _ids, output: output.detach())
    losses, rows = [], []
    for _ in range(4):
        run.dense.zero_grad()
        losses.append(run.loss())
        if run.is_converted:
            rows.append(ref(run.model.users._calls._earlier[-1]().rows[0]))
        losses[-1].backward()
        run.step()
    gc.collect()
    assert all(it() is None for it in rows)


class Checkpointed(Model):
    is_checkpointed = True

    def forward(self, ids):
        def add_items(hidden):
            return hidden + self.items(ids[:, 1:])

        users = self.users(ids[:, 0])
        hidden = (
            checkpoint(add_items, users, use_reentrant=True) if self.is_checkpointed else add_items(users)
        )
        return self.top(hidden.tanh()).sum(1)


@pytest.mark.several_ranks
def test_one_table_inside_a_reentrant_checkpoint_and_one_outside(run):
    run.start(model=Checkpointed(), wrap=DistributedDataParallel).train()


@refused
@pytest.mark.several_ranks
def test_a_table_in_two_wrappers(run):
    run.start(wrap=DistributedDataParallel)
    other = DistributedDataParallel(nn.Sequential(run.model.users))
    (run.loss() + other(torch.tensor([1])).sum()).backward()
    run.step()


@pytest.mark.several_ranks
@each_of("schedule", ["each step", "each epoch"], {"each step": refused})
def test_a_scheduler_under_join(run, schedule):
    [optimizer] = run.start(wrap=DistributedDataParallel).optimizers
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    for _ in range(2):
        with Join([run.call, *[optimizer] * run.is_converted]):
            for _ in range(1 + run.rank):
                run.train(steps=1)
                if schedule == "each step":
                    scheduler.step()
        scheduler.step()
        run.all_is_well()


def copy_on_a_host(table, _rank):
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as client:
        model = nn.Sequential(nn.Embedding(10, 4))
        embank.torch.convert(model, client, prefix=f"{table.name}.", optimizer=embank.Adagrad(0.1))
        optimizer = embank.torch.Optimizer(model)
        for _ in range(300):
            optimizer.zero_grad()
            model(torch.arange(10)).sum().backward()
            optimizer.step()
        for copy in model.state_dict()["0.weight"].clone, lambda: embank.torch.revert(model):
            with pytest.raises(embank.torch.WeightError, match="drain"):
                copy()
        with embank.torch.accept_current_rows():
            model.state_dict()["0.weight"].clone()
        optimizer.drain()
        return model.state_dict()["0.weight"].clone()


def test_a_copy_that_might_lack_held_gradients_is_refused(make_table, tmp_path):
    assert torch.equal(*on_ranks(2, copy_on_a_host, make_table(), tmp_path))


@pytest.mark.several_ranks
def test_a_table_in_two_wrappers_that_find_unused_parameters(run):
    def wrap(module):
        return DistributedDataParallel(module, find_unused_parameters=True)

    other = wrap(nn.Sequential(run.start(wrap=wrap).model.users))
    for step in range(4):
        run.dense.zero_grad()
        (other(torch.tensor([run.rank])).sum() if step % 2 else run.loss()).backward()
        run.step()
