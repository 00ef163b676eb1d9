"""What the user's code does inside a dense optimizer's step reaches the rows, or raises."""

import copy
import io
from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from twins import ROWS, assert_same_weights, loss_of

import embank
from embank.torch import Optimizer, WeightError, convert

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
    wrapper = Wrapper(inner.param_groups, inner.defaults)
    wrapper.inner = inner
    return wrapper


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
IN_TIME = [(kind, order) for kind in KINDS for order in ORDERS[:2]]
TOO_LATE = [(kind, order) for kind in KINDS for order in ORDERS if (kind, order) not in IN_TIME]


@pytest.mark.parametrize("action", [clip, clip_values])
@pytest.mark.parametrize(("kind", "order"), IN_TIME)
def test_clipping_that_comes_before_the_push_reaches_the_rows(twins, kind, order, action):
    model, plain = twins
    train(plain, [kind(plain, action)])
    train(model, in_order(order, model, kind(model, action)))
    assert_same_weights(model, plain)


@pytest.mark.parametrize("action", [clip, clip_values, partial(clip, max_norm=1e9)])
@pytest.mark.parametrize(("kind", "order"), TOO_LATE)
def test_clipping_that_comes_after_the_push_raises_before_the_dense_weights_move(twins, kind, order, action):
    model, plain = twins
    with pytest.raises(WeightError, match="already taken"):
        train(model, in_order(order, model, kind(model, action)), steps=1)
    assert torch.equal(model[1].weight, plain[1].weight)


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


@pytest.mark.parametrize(("kind", "order"), IN_TIME)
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
        patch.setattr("embank._packed.push", time_out)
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
    with pytest.raises(WeightError, match="cannot be set"):
        train(model, in_order(order, model, dense), steps=1)


@pytest.mark.parametrize("order", ORDERS)
def test_a_hook_after_the_dense_step_may_read_the_model(twins, order):
    model, _ = twins
    dense = torch.optim.Adam(model.parameters(), 1.0)
    dense.register_step_post_hook(lambda *_: (model(torch.arange(2)), model.state_dict()))
    train(model, in_order(order, model, dense))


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


def test_a_compiled_dense_step_may_be_cleared_before_the_rows_step(twins):
    model, plain = twins
    torch.compiler.reset()
    dense = torch.optim.SGD(model.parameters(), 1.0, foreach=True)
    dense.step = torch.compile(dense.step, backend="aot_eager")
    train(model, [dense, SimpleNamespace(step=dense.zero_grad), Optimizer(model)], steps=5)
    train(plain, [torch.optim.SGD(plain.parameters(), 1.0)], steps=5)
    assert_same_weights(model, plain)


def gradients_of(optimizer):
    return [it.grad for it in optimizer.param_groups[0]["params"]]


def by_hand(norm_of):
    def action(optimizer):
        factor = min(1, 0.3 / norm_of(gradients_of(optimizer)))
        for it in gradients_of(optimizer):
            it.mul_(factor)

    return action


def on_each(action):
    return lambda optimizer: [action(it) for it in gradients_of(optimizer)]


BY_HAND = {
    "pow": by_hand(lambda gradients: sum(it.pow(2).sum() for it in gradients) ** 0.5),
    "**": by_hand(lambda gradients: sum((it.detach() ** 2).sum().item() for it in gradients) ** 0.5),
    "product": by_hand(lambda gradients: sum((it * it).sum() for it in gradients) ** 0.5),
    "square": by_hand(lambda gradients: sum(it.flatten().square().sum() for it in gradients) ** 0.5),
    "out": on_each(lambda it: torch.clamp(it, -0.001, 0.001, out=it)),
    "view": on_each(lambda it: it.view(-1).mul_(0.5)),
}


def in_callback(model, action):
    dense = torch.optim.SGD(model.parameters(), 1.0)
    queue = torch.autograd.Variable._execution_engine.queue_callback
    model[1].bias.register_hook(lambda _: queue(lambda: action(dense)))
    return dense


@pytest.mark.parametrize("name", BY_HAND)
@pytest.mark.parametrize("kind", [hooked, in_callback])
@pytest.mark.parametrize("order", ORDERS[:2])
def test_clipping_by_hand_in_a_hook_reaches_the_rows(twins, order, kind, name):
    model, plain = twins
    train(plain, [kind(plain, BY_HAND[name])])
    train(model, in_order(order, model, kind(model, BY_HAND[name])))
    assert_same_weights(model, plain)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("way", ["zero_", "set to none", "view", "backward"])
def test_a_hook_that_drops_or_adds_gradients_reaches_the_rows_or_raises(twins, order, way):
    def in_second_step(it):
        action = {
            "zero_": on_each(lambda gradient: gradient.zero_()),
            "set to none": lambda dense: dense.zero_grad(),
            "view": on_each(lambda gradient: gradient.view(-1).zero_()),
            "backward": torch.enable_grad()(lambda _: loss_of(it(torch.arange(3))).backward()),
        }[way]
        steps = iter(range(3))
        return hooked(it, lambda dense: next(steps) == 1 and action(dense))

    model, plain = twins
    optimizers = in_order(order, model, in_second_step(model))
    if order == "rows first":
        with pytest.raises(WeightError, match="already taken"):
            train(model, optimizers)
        return
    train(plain, [in_second_step(plain)])
    train(model, optimizers)
    assert_same_weights(model, plain)


@pytest.mark.parametrize("action", [clip, clip_values])
def test_clipping_in_a_hook_between_the_two_steps_raises_before_the_rows_move(twins, action):
    model, plain = twins
    with pytest.raises(WeightError, match="already taken"):
        train(model, in_order("dense first", model, hooked_after(model, action)))
    assert torch.equal(model[0].weight, plain[0].weight)


@pytest.mark.parametrize("order", ["wrapped", "rows first"])
@pytest.mark.parametrize("action", [clip, clip_values])
def test_clipping_in_a_hook_after_both_steps_raises_and_changes_no_weight(twins, order, action):
    model, plain = twins
    train(plain, [hooked_after(plain, action)], steps=1)
    with pytest.raises(WeightError, match="already taken"):
        train(model, in_order(order, model, hooked_after(model, action)))
    assert_same_weights(model, plain)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("keep", [copy.deepcopy, lambda it: it.detach().cpu()], ids=["deepcopy", "detach"])
def test_a_hook_may_keep_gradients_for_a_log(twins, order, keep):
    model, plain = twins
    kept = []
    train(plain, [torch.optim.SGD(plain.parameters(), 1.0)])
    train(model, in_order(order, model, hooked(model, on_each(lambda it: kept.append(keep(it))))))
    assert all(it.abs().mean().isfinite() for it in kept)
    torch.save(kept, io.BytesIO())
    assert_same_weights(model, plain)


def test_data_that_a_hook_has_kept_stays_that_steps_gradient(twins):
    model, plain = twins
    found = [], []
    for it, kept in zip(twins, found, strict=True):
        dense = hooked(it, on_each(lambda gradient, kept=kept: kept.append(gradient.data)))
        optimizers = in_order("wrapped", it, dense) if it is model else [dense]
        train(it, optimizers, steps=2)
        kept[0].mul_(0.5)
        train(it, optimizers, steps=1)
    torch.testing.assert_close(*found)
    assert_same_weights(model, plain)


@pytest.mark.parametrize("change", ["convert", "load"])
def test_clipping_in_a_callback_reaches_the_rows_after_parameters_were_swapped(twins, change):
    model, plain = twins
    queue = torch.autograd.Variable._execution_engine.queue_callback
    torch.__future__.set_swap_module_params_on_conversion(True)
    try:
        for it in twins:
            dense = torch.optim.SGD(it.parameters(), 1.0)
            optimizer = Optimizer(it, dense=dense) if it is model else dense
            for _ in range(3):
                loss = loss_of(it(torch.arange(ROWS)))
                loss.register_hook(lambda _, dense=dense: queue(lambda: clip(dense)))
                loss.backward()
                del loss
                optimizer.step()
                optimizer.zero_grad()
                it.double().float() if change == "convert" else it.load_state_dict(it.state_dict())
    finally:
        torch.__future__.set_swap_module_params_on_conversion(False)
    assert_same_weights(model, plain)


def test_a_subclass_may_count_its_steps(twins):
    model, _ = twins
    optimizer = Optimizer(model)
    optimizer._step = 0  # As in most code for a warm-up.
    train(model, [optimizer])


def setting_aside(model, *, in_callback_too=False, then=lambda _: None):
    """An optimizer with a hook that puts back the gradients which a hook or a callback has taken."""
    kept = {}

    def take(_):
        kept.update({it: it.grad for it in model.parameters()})
        model.zero_grad()

    def put_back(dense, *_):
        for it in list(kept):
            it.grad = kept.pop(it)
        then(dense)

    if not in_callback_too:
        dense = hooked(model, take)
        dense.register_step_pre_hook(put_back)
        return dense, None
    return in_callback(model, take), put_back


@pytest.mark.parametrize("order", ORDERS)
def test_gradients_that_a_callback_sets_aside_train_the_rows_once_put_back(twins, order):
    model, plain = twins
    for it in twins:
        dense, put_back = setting_aside(it, in_callback_too=True)
        optimizers = in_order(order, it, dense) if it is model else [dense]
        train(it, [SimpleNamespace(step=partial(put_back, dense)), *optimizers])
    assert_same_weights(model, plain)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("passes", [1, 2])
def test_a_sum_of_gradients_that_were_taken_during_the_pass_trains_the_rows(twins, order, passes):
    def step_on_the_sum(model, optimizers_of):
        def add_to_sum(_):
            for it in model.parameters():
                sums[it], it.grad = sums.get(it, 0) + it.grad, None

        sums, optimizers = {}, optimizers_of(in_callback(model, add_to_sum))
        for _ in range(passes):
            loss_of(model(torch.arange(ROWS))).backward()
        for it in model.parameters():
            it.grad = sums[it]
        for optimizer in optimizers:
            optimizer.step()

    model, plain = twins
    step_on_the_sum(plain, lambda it: [it])
    step_on_the_sum(model, partial(in_order, order, model))
    assert_same_weights(model, plain)


@pytest.mark.parametrize(
    ("order", "then"), [*((it, gradients_of) for it in ORDERS), *((it, halve) for it in ORDERS[:2])]
)
def test_gradients_that_a_hook_sets_aside_train_the_rows_if_the_next_puts_them_back(twins, order, then):
    model, plain = twins
    train(plain, [setting_aside(plain, then=then)[0]])
    train(model, in_order(order, model, setting_aside(model, then=then)[0]))
    assert_same_weights(model, plain)


@pytest.mark.parametrize("next_hook", ["does nothing", "steps the rows"])
def test_gradients_that_a_hook_drops_stay_dropped_if_another_follows(twins, next_hook):
    model, plain = twins
    dense, sparse = hooked(model, lambda it: it.zero_grad()), Optimizer(model)
    dense.register_step_pre_hook(lambda *_: sparse.step() if next_hook == "steps the rows" else None)
    train(model, [dense, sparse])
    assert_same_weights(model, plain)


def clip_all_at_once(optimizer):
    nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], 0.01, foreach=True)


@pytest.mark.parametrize("order", ORDERS[:2])
@pytest.mark.parametrize("kind", [hooked, in_callback])
@pytest.mark.parametrize(
    "action",
    [clip_all_at_once, by_hand(lambda gradients: sum(torch._foreach_norm(gradients, ord=2)))],
    ids=["clip_grad_norm_", "by hand"],
)
def test_a_norm_of_a_list_of_gradients_in_a_hook_has_the_rows(twins, order, kind, action):
    model, plain = twins
    train(plain, [kind(plain, action)])
    train(model, in_order(order, model, kind(model, action)))
    assert_same_weights(model, plain)


def hooked_after(model, action):
    dense = torch.optim.SGD(model.parameters(), 1.0)
    dense.register_step_post_hook(lambda it, *_: action(it))
    return dense


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("kind", [hooked, hooked_after, in_callback])
def test_our_own_clipping_in_a_hook_does_as_pytorchs_or_raises(twins, order, kind):
    model, plain = twins
    dense = kind(model, lambda _: embank.torch.clip_grad_norm_(model, sparse, 0.01))
    optimizers = in_order(order, model, dense)
    (sparse,) = (it for it in optimizers if it is not dense)
    if (kind, order) in ((hooked, "rows first"), (hooked_after, "dense first")):
        with pytest.raises(WeightError, match="already taken"):
            train(model, optimizers)
        last = 1 if order == "rows first" else 0
        assert torch.equal(model[last].weight, plain[last].weight)
        return
    train(plain, [kind(plain, clip)], steps=1 if kind is hooked_after else 3)
    with pytest.raises(WeightError, match="already taken") if kind is hooked_after else nullcontext():
        train(model, optimizers)
    assert_same_weights(model, plain)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("kind", [hooked, in_callback])
def test_a_hook_may_add_up_gradients_for_a_log(twins, order, kind):
    def add_up(optimizer):
        for number, it in enumerate(gradients_of(optimizer)):
            if number in sums:
                sums[number] += it.detach().cpu()
            else:
                sums[number] = it.detach().cpu()

    model, plain = twins
    sums = {}
    train(plain, [torch.optim.SGD(plain.parameters(), 1.0)])
    train(model, in_order(order, model, kind(model, add_up)))
    assert_same_weights(model, plain)


def test_rows_that_a_wrapper_does_not_hold_step_even_if_it_never_comes_to_its_inner_rule(twins):
    class OwnRuleAtFirst(torch.optim.Optimizer):
        def step(self):
            for it in self.param_groups[0]["params"]:
                it.data.sub_(it.grad)

    model, plain = twins
    dense = OwnRuleAtFirst(model[1].parameters(), {})
    dense.later = torch.optim.Adam(model[1].parameters())
    train(model, [Optimizer(model, dense=dense)])
    train(plain, [torch.optim.SGD(plain.parameters(), 1.0)])
    assert_same_weights(model, plain)


@pytest.mark.parametrize("has_new_gradient", [False, True])
def test_the_rows_step_twice_if_a_subclass_applies_its_rule_twice(twins, has_new_gradient):
    @torch.enable_grad()
    def first_half(it, dense):
        torch.optim.SGD.step(dense)
        if has_new_gradient:
            dense.zero_grad()
            loss_of(it(torch.arange(3))).backward()

    model, plain = twins
    train(plain, [subclass(plain, partial(first_half, plain))])
    train(model, in_order("wrapped", model, subclass(model, partial(first_half, model))))
    assert_same_weights(model, plain)
