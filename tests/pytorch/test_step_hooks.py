"""What the user's code does inside a dense optimizer's step reaches the rows, or raises."""

import copy
import io
from functools import partial
from types import SimpleNamespace

import pytest
import torch
from ranks import on_ranks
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


@known_issue("Clipping inside the dense optimizer's `step()` is refused one step too late")
@pytest.mark.parametrize("action", [lambda it: it.zero_grad(), lambda _: 1 / 0], ids=["drops", "raises"])
def test_a_hook_that_skips_the_step_leaves_rows_that_step_first_alone(twins, action):
    model, plain = twins
    with pytest.raises((WeightError, ZeroDivisionError)):
        train(model, in_order("rows first", model, hooked(model, action)))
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


def assign(optimizer):
    for it in optimizer.param_groups[0]["params"]:
        it.grad = it.grad / 2


@known_issue("Arithmetic on `.grad` inside the dense optimizer's `step()` misses the rows")
@pytest.mark.parametrize(
    ("kind", "action"),
    [
        (hooked, assign),
        (in_callback, assign),
        (hooked, on_each(lambda it: it[:].mul_(0.5))),
        (hooked, by_hand(lambda gradients: sum(it.abs().sum() for it in gradients))),
        (hooked, by_hand(lambda gradients: torch.cat([it.flatten() for it in gradients]).norm())),
        (hooked, by_hand(lambda gradients: sum(it.double().pow(2).sum() for it in gradients) ** 0.5)),
    ],
    ids=["assign in a hook", "assign in a callback", "slice", "absolute values", "joined", "another dtype"],
)
def test_other_arithmetic_in_a_hook_reaches_the_rows_or_raises(twins, kind, action):
    model, plain = twins
    train(plain, [kind(plain, action)])
    try:
        train(model, in_order("wrapped", model, kind(model, action)))
    except WeightError:
        return
    expect(torch.allclose(model[0].weight, plain[0].weight, atol=1e-5), "the rows took other steps")


@known_issue("Arithmetic on `.grad` inside the dense optimizer's `step()` misses the rows")
@pytest.mark.parametrize("when", ["in the step", "after the step"])
def test_a_norm_by_hand_has_the_rows_or_raises(twins, when):
    def norm_of(it, optimizers):
        def note(_):
            norms.append(next(it.parameters()).grad.norm())

        norms = []
        train(it, optimizers(subclass(it, note if when == "in the step" else lambda _: None)), steps=1)
        note(None)
        return norms[0]

    model, plain = twins
    expected = norm_of(plain, lambda it: [it])
    try:
        found = norm_of(model, partial(in_order, "wrapped", model))
    except WeightError:
        return
    expect(torch.allclose(found, expected), f"the norm is {found}, not {expected}")


@known_issue("Arithmetic on `.grad` inside the dense optimizer's `step()` misses the rows")
@pytest.mark.parametrize("when", ["after clipping there", "after both steps"])
def test_pytorchs_norm_in_a_post_hook_is_right_or_raises(twins, when):
    def norm_of(it, wrap):
        norms, dense = [], torch.optim.SGD(it.parameters(), 1.0)
        optimizer = wrap(dense)
        if when == "after clipping there":
            dense.register_step_post_hook(clip)
        owner = dense if when == "after clipping there" else optimizer
        owner.register_step_post_hook(lambda *_: norms.append(nn.utils.get_total_norm(gradients_of(dense))))
        train(it, [optimizer], steps=1)
        return norms[0]

    model, plain = twins
    expected = norm_of(plain, lambda it: it)
    try:
        found = norm_of(model, lambda it: Optimizer(model, dense=it))
    except WeightError:
        return
    expect(torch.allclose(found, expected), f"the norm is {found}, not {expected}")


def use_gradients_on_a_rank(table, _rank):
    """Returns whether each use was right or refused. The ranks have the same data, and most use no DDP."""

    def adds_in_a_callback(model, plain):
        return scales_in_a_callback(model, plain, on_each(lambda it: it.add_(it)))

    def scales_a_bucket_view(model, plain):
        queue = torch.autograd.Variable._execution_engine.queue_callback
        for it in plain, model:
            parallel = nn.parallel.DistributedDataParallel(it, gradient_as_bucket_view=True)
            dense = torch.optim.SGD(it.parameters(), 1.0)
            optimizer = Optimizer(it, dense=dense) if it is model else dense
            loss = loss_of(parallel(torch.arange(ROWS)))
            loss.register_hook(lambda _, dense=dense: queue(lambda: queue(lambda: halve(dense))))
            loss.backward()
            optimizer.step()
        optimizer.drain()
        return torch.allclose(model[0].weight, plain[0].weight, atol=1e-5)

    def zeroes_in_a_callback(model, plain):
        return scales_in_a_callback(model, plain, lambda it: it.zero_grad())

    def scales_in_a_callback(model, plain, action=halve):
        train(plain, [in_callback(plain, action)], steps=1)
        train(model, optimizers := in_order("wrapped", model, in_callback(model, action)), steps=1)
        optimizers[0].drain()
        return torch.allclose(model[0].weight, plain[0].weight, atol=1e-5)

    def takes_a_norm_in_a_hook(model, plain):
        def note(optimizer):
            norms.append(gradients_of(optimizer)[0].norm())

        norms = []
        train(plain, [hooked(plain, note)], steps=1)
        train(model, optimizers := in_order("wrapped", model, hooked(model, note)), steps=1)
        optimizers[0].drain()
        return torch.allclose(*norms)

    results = {}
    in_callbacks = scales_in_a_callback, adds_in_a_callback, zeroes_in_a_callback, scales_a_bucket_view
    for use in *in_callbacks, takes_a_norm_in_a_hook:
        torch.manual_seed(0)
        plain = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1))
        settings = {"optimizer": embank.Sgd(1.0), "staleness": embank.Staleness(slack=0)}
        model = convert(copy.deepcopy(plain), table.client, prefix=use.__name__, **settings)
        try:
            results[use.__name__] = use(model, plain)
        except WeightError:
            results[use.__name__] = True
    return results


@known_issue("Arithmetic on `.grad` inside the dense optimizer's `step()` misses the rows")
@pytest.mark.parametrize(
    "use",
    [
        "scales_in_a_callback",
        "adds_in_a_callback",
        "zeroes_in_a_callback",
        "scales_a_bucket_view",
        "takes_a_norm_in_a_hook",
    ],
)
def test_a_hook_on_several_ranks_reaches_the_rows_or_raises(client, tmp_path, use):
    results = on_ranks(2, use_gradients_on_a_rank, client.table("unused", 1), tmp_path)
    expect(all(it[use] for it in results), "it missed the rows")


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


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("action", [clip, clip_values])
def test_clipping_in_a_hook_after_the_dense_step_changes_no_weight(twins, order, action):
    model, plain = twins
    results = [], []
    for it, found in zip(twins, results, strict=True):
        dense = torch.optim.SGD(it.parameters(), 1.0)
        dense.register_step_post_hook(lambda dense, *_, found=found: found.append(action(dense)))
        train(it, in_order(order, it, dense) if it is model else [dense])
    torch.testing.assert_close(*results)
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


@pytest.mark.parametrize("use", [torch.norm, torch.abs, lambda it: torch.save(it, io.BytesIO())])
def test_data_that_a_hook_has_kept_says_what_to_do_and_harms_nothing(twins, use):
    model, plain = twins
    kept = []
    optimizers = in_order("wrapped", model, hooked(model, on_each(lambda it: kept.append(it.data))))
    train(model, optimizers, steps=2)
    with pytest.raises(WeightError, match="dense_parameters"):
        use(kept[0])
    kept[0].mul_(0.5)
    train(model, optimizers, steps=1)
    train(plain, [torch.optim.SGD(plain.parameters(), 1.0)])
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
def test_a_sum_of_gradients_that_were_taken_during_the_pass_is_refused_before_any_step(twins, order, passes):
    def add_to_sum(_):
        for it in model.parameters():
            sums[it], it.grad = sums.get(it, 0) + it.grad, None

    model, plain = twins
    sums = {}
    optimizers = in_order(order, model, in_callback(model, add_to_sum))
    for _ in range(passes):
        loss_of(model(torch.arange(ROWS))).backward()
    for it in model.parameters():
        it.grad = sums[it]
    with pytest.raises(WeightError, match="was assigned"):
        optimizers[0].step()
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
    if (kind, order) == (hooked, "rows first"):
        with pytest.raises(WeightError, match="already taken"):
            train(model, optimizers)
        assert torch.equal(model[1].weight, plain[1].weight)
        return
    train(plain, [kind(plain, clip)])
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


@known_issue("A post-hook of the dense optimizer cannot pickle a table's `.grad`")
def test_a_hook_after_the_dense_step_may_pickle_gradients(twins):
    model, _ = twins
    dense = hooked_after(model, lambda it: torch.save(gradients_of(it), io.BytesIO()))
    try:
        train(model, in_order("wrapped", model, dense))
    except TypeError as error:
        expect("pickle" not in str(error), error)
        raise
