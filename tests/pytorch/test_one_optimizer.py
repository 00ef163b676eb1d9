"""One object steps the dense weights and the rows, wherever PyTorch's own optimizers go."""

import copy
from contextlib import suppress
from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn
from twins import ROWS, assert_same_weights, loss_of, random_ids

import embank
from embank.torch import Optimizer, convert
from known_issues import expect, known_issue

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def new_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.EmbeddingBag(ROWS, 8), nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 2))


@pytest.fixture
def pair(client, device):
    """A plain model and its converted twin."""
    return new_model().to(device), convert(new_model().to(device), client, optimizer=embank.Sgd(0.5))


def step(model, ids, *optimizers):
    model.zero_grad()
    loss_of(model(ids)).backward()
    for optimizer in optimizers:
        optimizer.step()


@pytest.mark.parametrize("rule", [partial(torch.optim.AdamW, weight_decay=0), torch.optim.SGD])
def test_one_cycle_sets_the_rates_and_momenta_before_and_after_a_reload(pair, device, rule):
    def one_cycle(optimizer, max_lr, **options):
        return torch.optim.lr_scheduler.OneCycleLR(optimizer, max_lr, total_steps=20, **options)

    def start(model):
        optimizer = Optimizer(model, dense=rule(model.parameters()))
        return optimizer, one_cycle(optimizer, [0.01, 2.0])

    plain, model = pair
    dense, rows = rule(plain[1:].parameters()), torch.optim.SGD(plain[0].parameters())
    theirs = dense, rows, one_cycle(dense, 0.01), one_cycle(rows, 2.0, cycle_momentum=False)
    ours = start(model)
    for number, ids in enumerate(random_ids(19, 6, 3).to(device)):
        step(plain, ids, *theirs)
        step(model, ids, *ours)
        if number == 8:
            saved, ours = copy.deepcopy([it.state_dict() for it in ours]), start(model)
            for it, state in zip(ours, saved, strict=True):
                it.load_state_dict(state)
    assert_same_weights(model, plain)


def test_one_cycle_takes_an_optimizer_of_the_rows_alone(pair):
    sparse = Optimizer(pair[1])
    torch.optim.lr_scheduler.OneCycleLR(sparse, 2.5, total_steps=20)
    assert sparse.param_groups[0]["lr"] == pytest.approx(0.1)


def test_a_scaler_clipping_and_late_parameters_cover_both_kinds(pair, device):
    batches = random_ids(12, 6, 3).to(device)
    for model in pair:
        optimizer = torch.optim.SGD(model[:2].parameters(), 0.5)
        optimizer = optimizer if model is pair[0] else Optimizer(model, dense=optimizer)
        optimizer.add_param_group({"params": model[3].parameters(), "lr": 0.1})
        scaler = torch.amp.GradScaler(device.type)
        for number, ids in enumerate(batches):
            optimizer.zero_grad()
            scaler.scale(loss_of(model(ids)) * (1e38 if number == 4 else 1)).backward()
            if number % 2:
                scaler.unscale_(optimizer)
                nn.utils.clip_grad_norm_(
                    [it for group in optimizer.param_groups for it in group["params"]], 0.1
                )
            scaler.step(optimizer)
            scaler.update()
    assert_same_weights(pair[1], pair[0])


def clip_in_both_ways(table, rank):
    model = nn.parallel.DistributedDataParallel(convert(new_model(), table.client))
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.1))
    model(torch.tensor([[rank]])).sum().backward()
    embank.torch.clip_grad_norm_(model, optimizer, 0.1)
    optimizer.step()
    optimizer.zero_grad()
    model(torch.tensor([[rank]])).sum().backward()
    with pytest.raises(embank.Error, match=r"other ranks.*embank\.torch\.clip_grad_norm_"):
        nn.utils.clip_grad_norm_([it for group in optimizer.param_groups for it in group["params"]], 0.1)


def test_clipping_by_each_ranks_own_norm_raises(client, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONWARNINGS", "error::RuntimeWarning,ignore:staleness may have hurt")
    on_ranks(2, clip_in_both_ways, client.table("unused", 1), tmp_path)


def test_tables_of_two_clients_need_an_optimizer_each(make_table):
    tables = make_table(), make_table(cache=embank.CacheConfig(bytes=0))
    model = nn.ModuleList(embank.torch.Embedding(it) for it in tables)
    with pytest.raises(ValueError, match=r"several clients.*an Optimizer for each"):
        embank.torch.Optimizer(model)
    optimizers = [embank.torch.Optimizer(it) for it in model]
    sum(it(torch.arange(2)).sum() for it in model).backward()
    for optimizer, table in zip(optimizers, tables, strict=True):
        optimizer.step()
        optimizer.drain()
        assert table.client.table_stats(table.name) == (2, 2)


def clip(parameters):
    nn.utils.clip_grad_norm_(parameters, 0.01)


class Clipping(torch.optim.SGD):
    """Clips in its step, as ``BertAdam`` does."""

    def step(self, closure=None):
        clip(self.param_groups[0]["params"])
        return super().step(closure)


class ByHand(torch.optim.Optimizer):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data.sub_(parameter.grad)


def hooked(parameters, lr):
    dense = torch.optim.SGD(parameters, lr)
    dense.register_step_pre_hook(lambda it, *_: clip(it.param_groups[0]["params"]))
    return dense


def patched(parameters, lr):
    dense = torch.optim.SGD(parameters, lr)
    step = dense.step
    dense.step = lambda: (clip(dense.param_groups[0]["params"]), step())[1]
    return dense


def small_twins(client):
    torch.manual_seed(0)
    plain = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1))
    return convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(1.0)), plain


def take_step(model, *optimizers):
    model.zero_grad()
    loss_of(model(torch.arange(ROWS))).backward()
    for optimizer in optimizers:
        optimizer.step()


def test_a_step_that_is_unavailable_leaves_the_weights_of_any_dense_optimizer_alone(client, monkeypatch):
    def time_out(*_args, **_options):
        raise embank.Unavailable("no answer")

    model, plain = small_twins(client)
    optimizer = Optimizer(model, dense=ByHand(model.parameters(), {"lr": 1.0}))
    with monkeypatch.context() as patch, pytest.raises(embank.Unavailable):
        patch.setattr(client, "update_many", time_out)
        take_step(model, optimizer)
    assert_same_weights(model, plain)
    optimizer.zero_grad()
    take_step(model, optimizer)
    take_step(plain, ByHand(plain.parameters(), {"lr": 1.0}))
    assert_same_weights(model, plain)


@known_issue("Clipping in a hook or in the `step()` of the dense optimizer misses the rows")
@pytest.mark.parametrize(
    ("kind", "order"),
    [(kind, order) for kind in (hooked, Clipping, patched) for order in ("wrapped", "rows first")]
    + [(hooked, "dense first"), (Clipping, "dense first")],
)
def test_clipping_in_the_dense_optimizers_hook_or_step_reaches_the_rows_or_raises(client, kind, order):
    model, plain = small_twins(client)
    dense = kind(model.parameters(), 1.0)
    optimizers = [Optimizer(model, dense=dense)] if order == "wrapped" else [dense, Optimizer(model)]
    take_step(plain, kind(plain.parameters(), 1.0))
    with suppress(embank.torch.WeightError):
        take_step(model, *(reversed(optimizers) if order == "rows first" else optimizers))
        expect(torch.allclose(model[0].weight, plain[0].weight, atol=1e-5), "the rows took the whole step")


@known_issue("A hook after the dense optimizer's step runs before embank has put its stand-ins back")
def test_a_constraint_in_a_hook_after_the_dense_step_reaches_the_rows_or_raises(client):
    model, _ = small_twins(client)
    dense = torch.optim.Adam(model.parameters())
    dense.register_step_post_hook(lambda *_: [it.data.clamp_(-0.1, 0.1) for it in model.parameters()])
    optimizer = Optimizer(model, dense=dense)
    with suppress(embank.torch.WeightError):
        for _ in range(2):
            take_step(model, optimizer)
        expect(model[0].weight.abs().max() <= 0.1, "the rows are not constrained")


@known_issue("Gradients that are scaled before `backward()` has returned miss the rows")
def test_scaling_in_a_callback_of_the_backward_pass_reaches_the_rows_or_raises(client):
    model, plain = small_twins(client)

    def halve_in_a_step(it, optimizer):
        queue = torch.autograd.Variable._execution_engine.queue_callback
        loss = loss_of(it(torch.arange(ROWS)))
        loss.register_hook(lambda _: queue(lambda: [weight.grad.mul_(0.5) for weight in it.parameters()]))
        loss.backward()
        optimizer.step()

    halve_in_a_step(plain, torch.optim.SGD(plain.parameters(), 1.0))
    with suppress(embank.torch.WeightError):
        halve_in_a_step(model, Optimizer(model))
        expect(torch.allclose(model[0].weight, plain[0].weight, atol=1e-5), "the rows took the whole step")


@known_issue("A `.grad` that is kept past `zero_grad()` stands for the next pass's rows")
def test_scaling_a_kept_gradient_leaves_the_next_one_alone(client):
    model, plain = small_twins(client)

    def halve_the_kept_ones(it, optimizer):
        take_step(it)
        kept = [weight.grad for weight in it.parameters()]
        optimizer.zero_grad()
        take_step(it)
        for gradient in kept:
            gradient.mul_(0.5)
        optimizer.step()

    halve_the_kept_ones(plain, torch.optim.SGD(plain.parameters(), 1.0))
    with suppress(embank.torch.WeightError):
        halve_the_kept_ones(model, Optimizer(model, dense=torch.optim.SGD(model.parameters(), 1.0)))
        expect(torch.allclose(model[0].weight, plain[0].weight, atol=1e-5), "the rows took half a step")


def zero_a_bucket_view_of_replicate(table, _rank):
    from torch.distributed._composable.replicate import replicate

    model, plain = small_twins(table.client)
    for it in model, plain:
        replicate(it, gradient_as_bucket_view=True)
        dense = torch.optim.SGD(it.parameters(), 1.0)
        optimizer = Optimizer(it, dense=dense) if it is model else dense
        take_step(it)
        loss = loss_of(it(torch.arange(ROWS)))
        it.zero_grad(set_to_none=False)
        loss.backward()
        optimizer.step()
    return torch.allclose(model[0].weight, plain[0].weight, atol=1e-5)


@known_issue("Under `replicate` with bucket views, one `zero_grad` misses the rows")
def test_zero_grad_drops_the_rows_first_gradient_under_replicate(client, tmp_path):
    (is_same,) = on_ranks(1, zero_a_bucket_view_of_replicate, client.table("unused", 1), tmp_path)
    expect(is_same, "the rows took the first batch's step too")


def test_a_frozen_table_may_be_on_another_client(make_table):
    tables = make_table(), make_table(cache=embank.CacheConfig(bytes=0))
    model = nn.ModuleList(embank.torch.Embedding(it) for it in tables)

    def train(*trained):
        for module in model:
            module.requires_grad_(module in trained)
        optimizer.zero_grad()
        sum(it(torch.arange(2)).sum() for it in model).backward()
        optimizer.step()

    def updates():
        optimizer.drain()
        return [it.client.table_stats(it.name)[1] for it in tables]

    model[0].requires_grad_(False)
    optimizer = embank.torch.Optimizer(model)
    train(model[1])
    with pytest.raises(ValueError, match="several clients"):
        train(*model)
    assert updates() == [0, 2]
    train(model[1])
    train(model[0])
    assert updates() == [2, 4]
