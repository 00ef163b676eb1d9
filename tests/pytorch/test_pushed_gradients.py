"""After its step, a table's gradient can only be read or cleared. Loops that clear it train as in PyTorch."""

import copy
from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Optimizer, WeightError, convert, dense_parameters

IDS = torch.arange(8)


def make(client=None, prefix=""):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
    return convert(model, client, optimizer=embank.Sgd(0.5), prefix=prefix) if client else model


def optimizers_of(model, layout):
    weights = model.parameters() if "holds" in layout else dense_parameters(model)
    dense = torch.optim.SGD(weights, 0.5)
    if layout.startswith("one"):
        return [Optimizer(model, dense=dense)]
    return [dense, Optimizer(model)][:: -1 if "rows first" in layout else 1]


LAYOUTS = "one", "one that holds it", "two", "two, dense holds it", "two, dense holds it, rows first"


def backward(model):
    (model(IDS) - 1).square().mean().backward()


def step(optimizers):
    for optimizer in optimizers:
        optimizer.step()


def weights(model):
    return [it.detach().clone() for it in model.parameters()]


WRITES = {
    "backward": backward,
    "copy_": lambda model: model[0].weight.grad.copy_(torch.ones(8, 4)),
    "neg_": lambda model: model[0].weight.grad.neg_(),
    "_foreach_mul_": lambda model: torch._foreach_mul_([model[0].weight.grad], 0.5),
    "one row": lambda model: model[0].weight.grad[3].fill_(1),
    "data": lambda model: setattr(model[0].weight.grad, "data", torch.ones(8, 4)),
    "clipping": lambda model: nn.utils.clip_grad_norm_(model.parameters(), 0.01),
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("write", WRITES)
def test_a_write_raises_and_the_loop_can_go_on(shared_client, name, layout, write):
    model, plain = make(shared_client, name), make()
    ours, theirs = optimizers_of(model, layout), [torch.optim.SGD(plain.parameters(), 0.5)]
    for set_to_none in True, False, True:
        for it, optimizers in (model, ours), (plain, theirs):
            it.zero_grad(set_to_none)
            backward(it)
            step(optimizers)
        with pytest.raises(WeightError, match="zero_grad"):
            WRITES[write](model)
        torch.testing.assert_close(model[0].weight.grad.norm(), plain[0].weight.grad.norm())
    torch.testing.assert_close(weights(model), weights(plain))


def test_autograd_grad_needs_no_clearing(shared_client, name):
    backward(model := make(shared_client, name))
    Optimizer(model).step()
    assert torch.autograd.grad(model[0](IDS).sum(), model[0].weight)[0].sum() == 32


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("assigned", [None, "detach", "clone"])
def test_a_second_step_on_one_gradient_is_pytorchs_or_moves_no_row(shared_client, name, layout, assigned):
    model, plain = make(shared_client, name), make()
    ours, theirs = optimizers_of(model, layout), [torch.optim.SGD(plain.parameters(), 0.5)]
    for it, optimizers in (model, ours), (plain, theirs):
        backward(it)
        step(optimizers)
    for it in model.parameters() if assigned else ():
        it.grad = getattr(it.grad, assigned)()
    if assigned == "clone" or layout in ("one that holds it", "two, dense holds it"):
        step(ours + theirs)
    else:
        for _ in range(2):
            with pytest.raises(WeightError, match="already taken a step"):
                step(ours)
    torch.testing.assert_close(weights(model)[0], weights(plain)[0])


@pytest.mark.parametrize("is_rows_first", [False, True])
def test_so_is_one_on_a_gradient_that_was_kept_while_the_rows_stepped(shared_client, name, is_rows_first):
    model, plain = make(shared_client, name), make()
    dense, rows = optimizers_of(model, "two, dense holds it")
    theirs = torch.optim.SGD(plain.parameters(), 0.5)
    backward(model)
    backward(plain)
    kept = [it.grad for it in model.parameters()]
    step([dense, theirs])
    dense.zero_grad()
    rows.step()
    for it, gradient in zip(model.parameters(), kept, strict=True):
        it.grad = gradient
    if is_rows_first:
        with pytest.raises(WeightError, match="already taken a step"):
            rows.step()
    else:
        step([dense, rows, theirs])
    torch.testing.assert_close(weights(model), weights(plain))


@pytest.mark.parametrize("has_dense", [False, True])
def test_an_overflow_that_is_never_cleared_does_not_stop_training_in_silence(shared_client, name, has_dense):
    dense = torch.optim.SGD((model := make(shared_client, name))[1].parameters(), 0.5)
    optimizer, scaler = Optimizer(model, dense=dense if has_dense else None), torch.amp.GradScaler("cpu")
    scaler.scale(torch.inf * model(IDS).sum()).backward()
    scaler.step(optimizer)
    scaler.update()
    dense.zero_grad()
    with pytest.raises(WeightError, match="zero_grad"):
        scaler.scale(model(IDS).sum()).backward()


def refuse_in_the_first_step(action, table, _rank):
    model = make(table.client, table.name)
    optimizers = [torch.optim.SGD(model.parameters(), 0.5), Optimizer(model, in_backward=True)]
    is_parallel = torch.distributed.is_initialized()
    call, before = nn.parallel.DistributedDataParallel(model) if is_parallel else model, weights(model)
    backward(call)
    with pytest.raises(WeightError, match=r"in_backward|whole gradient"):
        if action == "assigning":
            model[0].weight.grad = model[0].weight.grad / 2
        else:
            WRITES[action](call)
    optimizers[1].drain()
    torch.testing.assert_close(weights(model), before, rtol=0, atol=0)


@pytest.mark.parametrize("action", ["backward", "clipping", "assigning"])
def test_in_backward_refuses_a_write_before_any_row_has_changed(make_table, action):
    refuse_in_the_first_step(action, make_table(), 0)


def test_so_it_does_under_ddp(client, tmp_path):
    on_ranks(2, partial(refuse_in_the_first_step, "clipping"), client.table("unused", 1), tmp_path)


def train_against_a_critic(model, rows, how, where, body, first):
    """The critic's `zero_grad` need not mean that a batch is skipped."""
    critic = torch.optim.SGD(model[1].parameters(), 0.1)

    def clear():
        critic.zero_grad()
        if how == "by hand":
            model[0].weight.grad = None
        else:
            (rows if how == "optimizer" else model).zero_grad(how != "zeros")

    for number in range(4):
        if where == "first":
            clear()
        backward(model)
        if number >= first:
            if body == "perturbed":
                model[1].bias.data += 0.01
            critic.zero_grad()
            if body == "skipped" and number % 2 == 0:
                continue
            if body == "assigned":
                found = torch.autograd.grad(model(IDS).square().mean(), every := [*model.parameters()])
                for weight, gradient in zip(every, found, strict=True):
                    weight.grad = gradient
            elif body != "empty":
                model(IDS).square().mean().backward()
            if body == "scaled":
                for weight in model.parameters():
                    weight.grad = weight.grad / 2
        step([critic, rows])
        critic.zero_grad()
        if where == "last":
            clear()


@pytest.mark.parametrize("first", [0, 2])
@pytest.mark.parametrize("body", ["second pass", "perturbed", "skipped", "empty", "assigned", "scaled"])
@pytest.mark.parametrize("where", ["first", "last", "never"])
def test_a_loop_trains_as_in_pytorch_unless_it_never_clears_the_rows(shared_client, name, where, body, first):
    for how in "optimizer", "model", "zeros", "by hand":
        plain = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
        model = convert(copy.deepcopy(plain), shared_client, optimizer=embank.Sgd(0.5), prefix=name + how[0])
        if where == "never":
            with pytest.raises(WeightError, match="zero_grad"):
                train_against_a_critic(model, Optimizer(model), how, where, body, first)
            continue
        train_against_a_critic(model, Optimizer(model), how, where, body, first)
        train_against_a_critic(plain, torch.optim.SGD(plain[0].parameters(), 0.5), how, where, body, first)
        torch.testing.assert_close(model.eval()[0](IDS), plain[0].weight)
