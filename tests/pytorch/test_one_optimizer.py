"""One object steps the dense weights and the rows, wherever PyTorch's own optimizers go."""

import copy
import itertools
from contextlib import nullcontext
from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn
from torch.utils.checkpoint import checkpoint
from twins import ROWS, assert_same_weights, loss_of, random_ids

import embank
from embank.torch import Optimizer, convert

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
        kept = 0 if rule is torch.optim.SGD else 0.9
        return optimizer, one_cycle(
            optimizer, [0.01, 2.0], base_momentum=[0.85, kept], max_momentum=[0.95, kept]
        )

    plain, model = pair
    dense, rows = rule(plain[1:].parameters()), torch.optim.SGD(plain[0].parameters())
    theirs = (
        dense,
        rows,
        one_cycle(dense, 0.01),
        one_cycle(rows, 2.0, cycle_momentum=False),
    )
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
    norm = embank.torch.clip_grad_norm_(model, optimizer, 1e9)
    parameters = [it for group in optimizer.param_groups for it in group["params"]]
    torch.testing.assert_close(nn.utils.clip_grad_norm_(parameters, 0.1), norm)


def test_pytorchs_clipping_finds_the_joint_norm_under_ddp(client, tmp_path, monkeypatch):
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


class ByHand(torch.optim.Optimizer):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data.sub_(parameter.grad)


def small_twins(client, **options):
    torch.manual_seed(0)
    plain = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1))
    return convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(1.0), **options), plain


def take_step(model, *optimizers):
    model.zero_grad()
    loss_of(model(torch.arange(ROWS))).backward()
    for optimizer in optimizers:
        optimizer.step()


def test_a_step_that_is_unavailable_leaves_the_weights_of_any_dense_optimizer_alone(client, monkeypatch):
    def time_out(*_args, **_options):
        raise embank.Unavailable("no answer")

    model, plain = small_twins(client)
    optimizer = Optimizer(model, dense=ByHand(embank.torch.dense_parameters(model), {"lr": 1.0}))
    with monkeypatch.context() as patch, pytest.raises(embank.Unavailable):
        patch.setattr("embank._packed.push", time_out)
        take_step(model, optimizer)
    assert_same_weights(model, plain)
    optimizer.zero_grad()
    take_step(model, optimizer)
    take_step(plain, ByHand(plain.parameters(), {"lr": 1.0}))
    assert_same_weights(model, plain)


def halve(model):
    for weight in model.parameters():
        weight.grad.mul_(0.5)


def clip(model):
    nn.utils.clip_grad_norm_(model.parameters(), 0.01)


def log(model):
    return [(it.grad.abs().max(), it.grad.norm(), it.grad.cpu().numpy()) for it in model.parameters()]


@pytest.mark.parametrize("action", [halve, clip, log])
@pytest.mark.parametrize("way", ["plain", "checkpoint", "compiled"])
def test_scaling_in_a_callback_of_the_backward_pass_reaches_the_rows(client, way, action):
    model, plain = small_twins(client)

    def train(it, optimizer):
        queue = torch.autograd.Variable._execution_engine.queue_callback
        forward = torch.compile(it, backend="aot_eager") if way == "compiled" else it
        for set_to_none in True, False, True:
            optimizer.zero_grad(set_to_none)
            for ids in torch.arange(ROWS), torch.arange(3):
                if way == "checkpoint":
                    one = torch.ones(1, requires_grad=True)
                    loss = loss_of(checkpoint(lambda ids, one: it(ids) * one, ids, one, use_reentrant=True))
                else:
                    loss = loss_of(forward(ids))
                loss.register_hook(lambda _: queue(lambda: action(it)))
                loss.backward()
            optimizer.step()

    torch.compiler.reset()
    train(plain, torch.optim.SGD(plain.parameters(), 1.0))
    train(model, Optimizer(model, dense=torch.optim.SGD(model.parameters(), 1.0)))
    assert_same_weights(model, plain)


def backward_with(model, callback):
    loss = loss_of(model(torch.arange(ROWS)))
    loss.register_hook(lambda _: torch.autograd.Variable._execution_engine.queue_callback(callback))
    loss.backward()


@pytest.mark.parametrize("set_to_none", [True, False])
@pytest.mark.parametrize("action", [clip, log])
def test_zero_grad_drops_a_failed_pass_whose_gradient_a_callback_had_used(client, action, set_to_none):
    model, plain = small_twins(client)
    for it in model, plain:
        dense = torch.optim.SGD(it.parameters(), 1.0)
        optimizer = Optimizer(it, dense=dense) if it is model else dense
        for _ in range(2):
            with pytest.raises(ZeroDivisionError):
                backward_with(it, lambda it=it: (action(it), 1 / 0))
            it.zero_grad(set_to_none)
            take_step(it, optimizer)
            it.zero_grad(set_to_none)
    assert_same_weights(model, plain)


def test_a_failed_pass_leaves_the_gradients_that_it_has_stored_as_in_pytorch(client):
    model, plain = small_twins(client)
    for it, optimizer in (model, Optimizer(model)), (plain, torch.optim.SGD(plain[0].parameters(), 1.0)):
        with pytest.raises(ZeroDivisionError):
            backward_with(it, lambda it=it: (log(it), 1 / 0))
        optimizer.step()
    assert_same_weights(model, plain)


@pytest.mark.parametrize("set_to_none", [True, False])
@pytest.mark.parametrize("first", ["nothing", "clip", "dense step"])
def test_zero_grad_in_a_callback_of_the_backward_pass_reaches_the_rows(client, first, set_to_none):
    model, plain = small_twins(client)
    for it in model, plain:
        dense = torch.optim.SGD(it.parameters(), 1.0)
        optimizers = [dense, Optimizer(it)] if it is model else [dense]
        action = {"nothing": lambda: None, "clip": lambda it=it: clip(it), "dense step": dense.step}[first]
        for _ in range(2):
            backward_with(it, lambda it=it, action=action: (action(), it.zero_grad(set_to_none)))
            for optimizer in optimizers[first == "dense step" :]:
                optimizer.step()
            take_step(it, *optimizers)
            it.zero_grad(set_to_none)
    assert_same_weights(model, plain)


@pytest.mark.parametrize("part", ["backward", "clipping", "all"])
def test_the_rest_of_a_training_step_may_be_compiled_too(client, part):
    model, plain = small_twins(client)

    def train(it, optimizer, wrap):
        backward = wrap(lambda: loss_of(it(torch.arange(ROWS))).backward(), "backward")
        clipping = wrap(lambda: clip(it), "clipping")
        step = wrap(lambda: (optimizer.zero_grad(), backward(), clipping(), optimizer.step()), "all")
        for _ in range(3):
            step()

    torch.compiler.reset()
    train(plain, torch.optim.SGD(plain.parameters(), 1.0), lambda it, _: it)
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 1.0))
    train(model, optimizer, lambda it, name: torch.compile(it, backend="aot_eager") if name == part else it)
    assert_same_weights(model, plain)


def test_scaling_early_in_a_backward_pass_reaches_only_the_earlier_passes(client):
    model, plain = small_twins(client)
    for it in model, plain:
        dense = torch.optim.SGD(it.parameters(), 1.0)
        take_step(it)
        first = it(torch.arange(3))
        first.register_hook(lambda _, table=it[0]: halve(table))
        (loss_of(first) + loss_of(it(torch.arange(5)))).backward()
        (Optimizer(it, dense=dense) if it is model else dense).step()
    assert_same_weights(model, plain)


@pytest.mark.parametrize("set_to_none", [True, False])
@pytest.mark.parametrize("through", ["model", "optimizer"])
@pytest.mark.parametrize("is_stepped", [False, True])
def test_scaling_a_kept_gradient_leaves_the_next_one_alone(client, is_stepped, through, set_to_none):
    model, plain = small_twins(client)

    def halve_the_kept_ones(it, optimizer):
        take_step(it, *[optimizer] * is_stepped)
        kept = [weight.grad for weight in it.parameters()]
        (it if through == "model" else optimizer).zero_grad(set_to_none)
        norms = [kept[0].norm()]
        loss_of(it(torch.arange(3))).backward()
        for gradient in kept:
            gradient.mul_(0.5)
        norms += [kept[0].norm(), next(it.parameters()).grad.norm()]
        optimizer.step()
        return norms

    expected = halve_the_kept_ones(plain, torch.optim.SGD(plain.parameters(), 1.0))
    found = halve_the_kept_ones(model, Optimizer(model, dense=torch.optim.SGD(model.parameters(), 1.0)))
    torch.testing.assert_close(found, expected)
    assert_same_weights(model, plain)


def test_a_gradient_that_was_pushed_and_never_cleared_cannot_be_clipped_with_the_next(make_table):
    both = nn.ModuleList(embank.torch.Embedding(make_table(dim=1)) for _ in range(2))
    optimizer = Optimizer(both)
    both[0](torch.tensor([1])).sum().backward()
    optimizer.step()
    both[1](torch.tensor([1])).sum().backward()
    with pytest.raises(embank.torch.WeightError, match="zero_grad"):
        nn.utils.clip_grad_norm_(both.parameters(), 10)


def zero_a_bucket_view_that_no_hook_hears_of(table, _rank):
    from torch.distributed._composable.replicate import replicate

    for is_direct, zeroes in itertools.product((False, True), ("before", "between", "never")):
        model, plain = small_twins(table.client, prefix=f"{is_direct}.{zeroes}.")
        for it in model, plain:
            wrap = nn.parallel.DistributedDataParallel if is_direct else replicate
            parallel = wrap(it, gradient_as_bucket_view=True)
            forward = parallel.forward if is_direct else parallel
            dense = torch.optim.SGD(it.parameters(), 1.0)
            optimizer = Optimizer(it, dense=dense) if it is model else dense
            loss_of(forward(torch.arange(ROWS))).backward()
            if zeroes == "before":
                it.zero_grad(set_to_none=False)
            loss = loss_of(forward(torch.arange(ROWS)))
            if zeroes == "between":
                it.zero_grad(set_to_none=False)
            loss.backward()
            optimizer.step()
        assert_same_weights(model, plain)


def test_zero_grad_drops_the_rows_first_gradient_under_replicate(client, tmp_path):
    on_ranks(1, zero_a_bucket_view_that_no_hook_hears_of, client.table("unused", 1), tmp_path)


@pytest.mark.parametrize("method", ["drain", "flush"])
@pytest.mark.parametrize("was_trained", [False, True])
def test_a_closed_client_of_a_frozen_table_does_not_hold_up_the_others(client, method, was_trained):
    with embank.connect(client.address) as other:
        tables = [it.table(name, 2, optimizer=embank.Sgd(1.0)) for it, name in ((other, "a"), (client, "b"))]
        model = nn.ModuleList(embank.torch.Embedding(it) for it in tables)
        model[0].requires_grad_(False)
        optimizer = embank.torch.Optimizer(model)
        for trained in model[not was_trained :]:
            optimizer.zero_grad()
            trained.requires_grad_()(torch.arange(2)).sum().backward()
            optimizer.step()
    with pytest.raises(embank.Error, match="closed") if was_trained else nullcontext():
        getattr(optimizer, method)()
    assert client.table_stats("b")[1] == 2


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
