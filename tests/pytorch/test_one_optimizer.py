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
    """Clips all gradients together and then one by one, as ``BertAdam`` does, from step ``first`` on."""

    first, steps = 0, 0

    def step(self, closure=None):
        if self.steps >= self.first:
            clip(parameters := self.param_groups[0]["params"])
            for parameter in parameters:
                nn.utils.clip_grad_value_(parameter, 0.001)
        self.steps += 1
        return super().step(closure)


def hooked(parameters, lr):
    dense = torch.optim.SGD(parameters, lr)
    dense.register_step_pre_hook(lambda it, *_: clip(it.param_groups[0]["params"]))
    return dense


def small_twins(client):
    plain = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1))
    return convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(1.0)), plain


def take_step(model, *optimizers, factor=1.0):
    model.zero_grad()
    (loss_of(model(torch.arange(ROWS))) * factor).backward()
    for optimizer in optimizers:
        optimizer.step()


@pytest.mark.parametrize("is_wrapped", [True, False])
@pytest.mark.parametrize("kind", [hooked, Clipping])
def test_clipping_in_the_dense_optimizers_hook_or_step_reaches_the_rows(client, kind, is_wrapped):
    model, plain = small_twins(client)
    dense, theirs = kind(model.parameters(), 1.0), kind(plain.parameters(), 1.0)
    optimizers = [Optimizer(model, dense=dense)] if is_wrapped else [dense, Optimizer(model)]
    for _ in range(3):
        take_step(model, *optimizers)
        take_step(plain, theirs)
    assert_same_weights(model, plain)


@pytest.mark.parametrize("kind", [hooked, Clipping])
def test_a_step_that_clips_and_fails_counts_once(client, kind, monkeypatch):
    model, plain = small_twins(client)
    optimizer = Optimizer(model, dense=kind(model.parameters(), 1.0))
    with pytest.raises(ValueError, match="finite"):
        take_step(model, optimizer, factor=torch.nan)
    assert_same_weights(model, plain)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(client, "update_many", lambda *_, **__: 1 / 0)
        take_step(model, optimizer)
    optimizer.step()
    take_step(plain, kind(plain.parameters(), 1.0))
    assert_same_weights(model, plain)


def test_a_step_may_begin_to_clip_later_and_a_hook_after_it_sees_the_new_rows(client):
    seen = []
    for model in small_twins(client):
        dense = Clipping(model.parameters(), 1.0)
        dense.first = 1
        dense.register_step_post_hook(lambda *_, it=model: seen.append(copy.deepcopy(it.state_dict())))
        optimizer = dense if seen else Optimizer(model, dense=dense)
        for _ in range(2):
            take_step(model, optimizer)
    torch.testing.assert_close(seen[len(seen) // 2 - 1], seen[-1])


def test_a_hook_after_the_dense_step_may_read_the_model_but_not_constrain_the_rows(client):
    model, _ = small_twins(client)
    dense = torch.optim.Adam(model.parameters())
    dense.register_step_post_hook(lambda *_: model.state_dict())
    take_step(model, optimizer := Optimizer(model, dense=dense))
    dense.register_step_post_hook(lambda *_: [it.clamp_(-1, 1) for it in model.parameters()])
    take_step(model, optimizer)
    with pytest.raises(embank.torch.WeightError, match="constraint"):
        take_step(model, optimizer)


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
