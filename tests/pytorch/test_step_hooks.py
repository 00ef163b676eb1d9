"""What the user's code does inside a dense optimizer's step reaches the rows, or raises."""

import copy
from functools import partial

import pytest
import torch
from torch import nn
from torch.optim.optimizer import register_optimizer_step_pre_hook
from twins import ROWS, assert_same_weights, loss_of

import embank
from embank.torch import Optimizer, WeightError, convert
from known_issues import expect, known_issue

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

ORDERS = "wrapped", "dense first", "rows first"


@pytest.fixture
def twins(client):
    torch.manual_seed(0)
    plain = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1))
    return convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(1.0)), plain


def clip(optimizer, *_, max_norm=0.01):
    return nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], max_norm)


def clip_values(optimizer, *_):
    nn.utils.clip_grad_value_(optimizer.param_groups[0]["params"], 0.001)


def halve(optimizer, *_):
    for it in optimizer.param_groups[0]["params"]:
        it.grad.data.div_(2)


def hooked(model, action=clip):
    dense = torch.optim.SGD(model.parameters(), 1.0)
    dense.register_step_pre_hook(lambda it, *_: (action(it), None)[1])
    return dense


def subclass(model, action=clip):
    class Clipping(torch.optim.SGD):
        """Clips in its step, as ``BertAdam`` does."""

        def step(self, closure=None):
            action(self)
            return super().step(closure)

    return Clipping(model.parameters(), 1.0)


def patched(model, action=clip):
    dense = torch.optim.SGD(model.parameters(), 1.0)
    step = dense.step
    dense.step = lambda: (action(dense), step())[1]
    return dense


def inner_hook(model, action=clip):
    class Wrapper(torch.optim.Optimizer):
        def step(self, closure=None):
            inner.step()

    inner = hooked(model, action)
    return Wrapper(inner.param_groups, inner.defaults)


def in_order(order, model, dense):
    if order == "wrapped":
        return [Optimizer(model, dense=dense)]
    return [dense, Optimizer(model)][:: 1 if order == "dense first" else -1]


def train(model, optimizers, steps=3):
    for _ in range(steps):
        model.zero_grad()
        loss_of(model(torch.arange(ROWS))).backward()
        for optimizer in optimizers:
            optimizer.step()


KINDS = hooked, subclass, patched, inner_hook
IN_TIME = [(hooked, "wrapped"), *((it, "dense first") for it in KINDS)]
TOO_LATE = [(kind, order) for kind in KINDS for order in ORDERS if (kind, order) not in IN_TIME]


@pytest.mark.parametrize("action", [clip, clip_values])
@pytest.mark.parametrize(("kind", "order"), IN_TIME)
def test_clipping_that_comes_before_the_push_reaches_the_rows(twins, kind, order, action):
    model, plain = twins
    train(plain, [kind(plain, action)])
    train(model, in_order(order, model, kind(model, action)))
    assert_same_weights(model, plain)


@pytest.mark.parametrize("action", [clip, clip_values])
@pytest.mark.parametrize(("kind", "order"), TOO_LATE)
def test_clipping_that_comes_after_the_push_raises_before_the_dense_weights_move(twins, kind, order, action):
    model, plain = twins
    with pytest.raises(WeightError, match="already taken this one step"):
        train(model, in_order(order, model, kind(model, action)), steps=1)
    assert torch.equal(model[1].weight, plain[1].weight)


@known_issue("Clipping inside the dense optimizer's `step()` is refused one step too late")
def test_clipping_that_is_refused_leaves_the_rows_alone(twins):
    model, plain = twins
    with pytest.raises(WeightError):
        train(model, in_order("wrapped", model, subclass(model)))
    expect(torch.equal(model[0].weight, plain[0].weight), "the rows took a whole step")


@known_issue("Arithmetic on `.grad` inside the dense optimizer's `step()` misses the rows")
def test_scaling_by_hand_in_the_dense_step_reaches_the_rows_or_raises(twins):
    model, plain = twins
    train(plain, [subclass(plain, halve)])
    try:
        train(model, in_order("wrapped", model, subclass(model, halve)))
    except WeightError:
        return
    expect(torch.allclose(model[0].weight, plain[0].weight, atol=1e-5), "the rows took whole steps")


@pytest.mark.parametrize("order", ORDERS)
def test_scaling_in_a_hook_reaches_the_rows_or_raises(twins, order):
    model, plain = twins
    if order == "rows first":
        with pytest.raises(WeightError, match="already taken"):
            train(model, in_order(order, model, hooked(model, halve)))
        return
    train(plain, [hooked(plain, halve)])
    train(model, in_order(order, model, hooked(model, halve)))
    assert_same_weights(model, plain)


def test_clipping_in_a_global_hook_raises_after_the_push(twins):
    model, _ = twins
    dense = torch.optim.SGD(model.parameters(), 1.0)
    hook = register_optimizer_step_pre_hook(lambda it, *_: halve(it) if it is dense else None)
    with hook, pytest.raises(WeightError, match="already taken"):
        train(model, in_order("wrapped", model, dense))


def test_noise_in_a_hook_raises_before_the_push(twins):
    model, plain = twins
    dense = hooked(model, lambda _: [it.grad.add_(torch.randn(it.shape)) for it in model.parameters()])
    with pytest.raises(WeightError, match="add_"):
        train(model, in_order("wrapped", model, dense))
    assert_same_weights(model, plain)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("kind", KINDS)
def test_a_bound_that_is_not_reached_gives_the_whole_norm(twins, kind, order):
    def norms_of(it, optimizers):
        norms = []
        train(it, optimizers(kind(it, lambda dense: norms.append(clip(dense, max_norm=1e9)))))
        return norms

    model, plain = twins
    torch.testing.assert_close(
        norms_of(model, partial(in_order, order, model)), norms_of(plain, lambda it: [it])
    )


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("options", [{}, {"foreach": True}, {"fused": True}])
def test_hooks_may_log_anything_and_remove_themselves(twins, order, options):
    def log(optimizer, *_):
        gradients = [it.grad for it in optimizer.param_groups[0]["params"]]
        torch._foreach_norm(gradients, ord=2), nn.utils.get_total_norm(gradients)
        torch._foreach_add_([torch.zeros_like(it) for it in gradients], gradients)
        calls.append([(it.detach().abs().max(), it.cpu().numpy(), it.norm(dim=0)) for it in gradients])

    model, plain = twins
    calls, dense = [], torch.optim.SGD(model.parameters(), 1.0, **options)
    dense.register_step_pre_hook(log), dense.register_step_post_hook(log)
    once = dense.register_step_pre_hook(lambda *_: once.remove())
    train(plain, [torch.optim.SGD(plain.parameters(), 1.0)])
    train(model, in_order(order, model, dense))
    assert len(calls) == 6
    assert_same_weights(model, plain)


@pytest.mark.parametrize("redoes_the_batch", [False, True])
def test_a_step_that_is_repeated_runs_its_hooks_once_for_a_gradient(
    twins, client, monkeypatch, redoes_the_batch
):
    def time_out(*_args, **_options):
        raise embank.Unavailable("no answer")

    model, plain = twins
    optimizer = Optimizer(model, dense=hooked(model, halve))
    with monkeypatch.context() as patch:
        patch.setattr(client, "update_many", time_out)
        with pytest.raises(embank.Unavailable):
            train(model, [optimizer])
        with pytest.raises(embank.Unavailable):
            optimizer.step()
    assert_same_weights(model, plain)
    train(model, [optimizer], steps=1) if redoes_the_batch else optimizer.step()
    train(model, [optimizer], steps=1)
    train(plain, [hooked(plain, halve)], steps=2)
    assert_same_weights(model, plain)


@pytest.mark.parametrize("order", ORDERS)
def test_a_constraint_in_a_hook_after_the_dense_step_raises(twins, order):
    model, _ = twins
    dense = torch.optim.Adam(model.parameters(), 1.0)
    dense.register_step_post_hook(lambda *_: [it.data.clamp_(-0.1, 0.1) for it in model.parameters()])
    with pytest.raises(WeightError, match="constraint"):
        train(model, in_order(order, model, dense), steps=1)


@pytest.mark.parametrize("order", ORDERS)
def test_a_hook_after_the_dense_step_may_read_the_model(twins, order):
    model, _ = twins
    dense = torch.optim.Adam(model.parameters(), 1.0, eps=1e-20)  # It moves the stand-in.
    dense.register_step_post_hook(lambda *_: (model(torch.arange(2)), model.state_dict()))
    train(model, in_order(order, model, dense))


@pytest.mark.parametrize("order", ORDERS)
def test_the_rows_gradient_is_forgotten_once_both_kinds_have_stepped(twins, order):
    model, _ = twins
    optimizers = in_order(order, model, torch.optim.SGD(model.parameters(), 1.0))
    for _ in range(2):
        train(model, optimizers, steps=1)
        assert model[0].anchor.grad.past.values is None


def test_a_step_on_a_nan_leaves_all_weights_alone(twins):
    model, plain = twins
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 1.0))
    (loss_of(model(torch.arange(ROWS))) * torch.nan).backward()
    with pytest.raises(ValueError, match="finite"):
        optimizer.step()
    assert_same_weights(model, plain)


@pytest.mark.parametrize("order", ORDERS)
def test_an_optimizers_step_may_be_compiled(twins, order):
    model, plain = twins
    torch.compiler.reset()
    optimizers = in_order(order, model, torch.optim.Adam(model.parameters(), 0.1))
    for it in optimizers:
        it.step = torch.compile(it.step, backend="aot_eager")
    train(model, optimizers)
    train(plain, [torch.optim.SGD(plain[0].parameters(), 1.0), torch.optim.Adam(plain[1].parameters(), 0.1)])
    assert_same_weights(model, plain)


def test_a_subclass_may_count_its_steps(twins):
    model, _ = twins
    optimizer = Optimizer(model)
    optimizer._step = 0  # As in most code for a warm-up.
    train(model, [optimizer])
