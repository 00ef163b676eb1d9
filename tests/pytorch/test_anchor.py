"""The parameter that stands in for a table is never taken for its rows."""

import contextlib
import copy
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from twins import ROWS, assert_close, loss_of, versions_of

import embank
from embank.torch import Embedding, Optimizer, WeightError, convert, resume, save
from known_issues import expect, known_issue

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

IDS = torch.arange(2)


def train(model, optimizer, steps=2):
    for _ in range(steps):
        optimizer.zero_grad()
        loss_of(model(IDS)).backward()
        optimizer.step()


@pytest.mark.parametrize("shape", [(ROWS, 4), (ROWS, 5), (ROWS, 1), (2, 5), (2, 1), (3, 5)])
def test_a_copy_from_before_convert_cannot_be_filled_from_the_converted_model(client, device, shape):
    model = nn.Embedding(*shape).to(device)
    target, average = copy.deepcopy(model), AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn())
    first = target.weight.detach().clone()
    train(convert(model, client), Optimizer(model))
    [parameter] = model.parameters()
    for update in (
        lambda: average.update_parameters(model),
        lambda: target.weight.data.copy_(parameter),
        lambda: setattr(target.weight, "data", 0.9 * target.weight.data + 0.1 * parameter.data),
    ):
        with pytest.raises(RuntimeError, match=r"size|shape"):
            update()
    assert_close(torch.stack([target.weight, average.module.weight]), torch.stack([first, first]))


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_a_wide_bound_on_every_parameter_raises(make_table, dtype):
    model = Embedding(make_table(), dtype=dtype)
    model.anchor.data.clamp_(-10, 10)
    with pytest.raises(WeightError, match="constraint"):
        model(IDS)


@pytest.mark.parametrize("is_trained", [False, True])
def test_a_tensor_that_was_taken_from_the_weight_warns_once_the_rows_are_trained(client, is_trained, recwarn):
    model = nn.Sequential(nn.Embedding(ROWS, 4).requires_grad_(is_trained), nn.Linear(4, 1))
    _items = model[0].weight.detach()
    train(convert(model, client), Optimizer(model))
    assert ["keeps the old values" in str(it.message) for it in recwarn] == [True] * is_trained


@pytest.mark.parametrize("rule", [torch.optim.Adam, torch.optim.Adagrad, torch.optim.Adafactor])
def test_states_from_when_the_anchor_was_one_number_still_load(make_table, rule):
    def as_one_number(it):
        return it[:1, :1].clone() if isinstance(it, torch.Tensor) and it.dim() == 2 else it

    model = Embedding(make_table())
    optimizer = Optimizer(model, dense=rule(model.parameters()))
    train(model, optimizer)
    states = torch.utils._pytree.tree_map(as_one_number, [model.state_dict(), optimizer.dense.state_dict()])
    model.load_state_dict(states[0])
    optimizer.dense.load_state_dict(states[1])
    train(model, optimizer)

    model.anchor.data, model.anchor.grad, model._value.expected = torch.full((1, 1), 4.0), None, 4.0
    unpickled = pickle.loads(pickle.dumps(model))
    with unpickled.table.client:
        train(unpickled, Optimizer(unpickled))
    assert versions_of(model.table)[:2] == [6, 6]


def test_a_thread_may_evaluate_a_converted_model_in_the_middle_of_a_step(client):
    model = convert(nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1)), client)

    class Interrupted(torch.optim.AdamW):
        def step(self, closure=None):
            super().step(closure)
            with ThreadPoolExecutor(1) as pool:
                pool.submit(torch.no_grad()(model), IDS).result()

    with pytest.warns(RuntimeWarning, match="weight_decay"):
        train(model, Optimizer(model, dense=Interrupted(model.parameters())))


def test_a_thread_that_evaluates_in_the_middle_of_a_step_is_not_blamed_for_a_write(make_table):
    class Decaying(torch.optim.Optimizer):
        def step(self):
            model.anchor.data.mul_(0.9)
            with ThreadPoolExecutor(1) as other:
                other.submit(torch.no_grad()(model), IDS).result()

    model = Embedding(make_table())
    thread = threading.Thread(
        target=train, args=(model, Optimizer(model, dense=Decaying([model.anchor], {})))
    )
    thread.start()
    thread.join()
    assert versions_of(model.table)[:2] == [2, 2]
    model.anchor.data.zero_()
    with pytest.raises(WeightError, match="written"):
        model(IDS)


def parameters_of(model):
    return [it.detach().clone() for it in model.parameters()]


def copy_into(model, values):
    for parameter, value in zip(model.parameters(), values, strict=True):
        parameter.data.copy_(value)


@pytest.mark.parametrize("share", [1, 0.5, 0.005])
@pytest.mark.parametrize("steps", [0, 2])
def test_another_models_parameters_cannot_be_copied_or_averaged_in(client, device, steps, share):
    model, other = (convert(nn.Embedding(ROWS, 4).to(device), client, prefix=it) for it in "ab")
    for it in model, other:
        train(it, Optimizer(it), steps)
    model.anchor.data.lerp_(other.anchor.data, share)
    with pytest.raises(WeightError, match="another model"):
        model.eval()(IDS)


def test_nor_can_those_of_a_model_with_the_same_names_on_another_cluster(client):
    with embank.local() as elsewhere:
        model, other = (convert(nn.Embedding(ROWS, 4), it) for it in (client, elsewhere))
        copy_into(model, other.parameters())
        with pytest.raises(WeightError, match="another model"):
            model(IDS)


@pytest.mark.parametrize("steps", [0, 2])
@pytest.mark.parametrize("way", ["replace", "replace, then keep", "drop"])
def test_nor_can_those_of_a_model_whose_table_was_replaced(client, way, steps):
    old = convert(nn.Embedding(ROWS, 4), client)
    train(old, Optimizer(old), steps)
    if way == "drop":
        client.flush()
        client.drop_table("embedding")
    for if_exists in ["keep"] if way == "drop" else way.split(", then "):
        model = convert(nn.Embedding(ROWS, 4), client, if_exists=if_exists)
    train(model, Optimizer(model), steps)
    copy_into(model, old.parameters())
    with pytest.raises(WeightError, match="another model"):
        model(IDS)


def test_an_untrained_models_parameters_pass_for_those_of_the_next_on_its_table(client):
    convert(nn.Embedding(ROWS, 4), client)
    old, model = (convert(nn.Embedding(ROWS, 4), client, if_exists=it) for it in ("replace", "keep"))
    copy_into(model, old.parameters())
    model(IDS)


@known_issue("A file of another run's `parameters()` can be copied in without its rows")
def test_another_runs_parameters_cannot_be_copied_in(client, monkeypatch):
    old = convert(nn.Embedding(ROWS, 4), client)
    monkeypatch.setattr("embank.torch._convert._CONVERTED", {})  # As in a new process.
    model = convert(nn.Embedding(ROWS, 4), client, if_exists="replace")
    copy_into(model, old.parameters())
    with contextlib.suppress(WeightError):
        model(IDS)
        expect(False, "the copy has passed, and the model has kept its own rows")


def test_parameters_cannot_be_put_back_after_a_load_that_changed_rows(client):
    model = convert(nn.Embedding(ROWS, 4), client)
    best = copy.deepcopy(model.state_dict())
    train(model, Optimizer(model))
    backup = parameters_of(model)
    model.load_state_dict(copy.deepcopy(model.state_dict()))
    copy_into(model, backup)
    model(IDS)
    model.load_state_dict(best)
    copy_into(model, backup)
    with pytest.raises(WeightError, match="written"):
        model(IDS)


def test_parameters_cannot_be_put_back_after_a_roll_back(client, tmp_path):
    model = convert(nn.Embedding(ROWS, 4), client)
    save(tmp_path, {"model": model})
    train(model, Optimizer(model))
    backup = parameters_of(model)
    resume(tmp_path, {"model": model}, tables="roll back")
    copy_into(model, backup)
    with pytest.raises(WeightError, match="written"):
        model(IDS)


@pytest.mark.parametrize("by_state_dict", [False, True])
def test_earlier_parameters_are_not_saved_beside_later_rows(client, tmp_path, by_state_dict):
    model = convert(nn.Embedding(ROWS, 4), client, small_table_bytes=0)
    with pytest.warns(RuntimeWarning, match="too large"):
        model.state_dict()
    best = parameters_of(model)
    train(model, Optimizer(model))
    copy_into(model, best)
    with pytest.raises(WeightError, match="written"):
        model.state_dict() if by_state_dict else save(tmp_path, {"model": model})
    assert resume(tmp_path, {"model": model}, tables="roll back") is None


def test_a_copy_from_128_steps_ago_is_noticed_in_bfloat16(make_table):
    model = Embedding(make_table(), dtype=torch.bfloat16)
    first = parameters_of(model)
    train(model, Optimizer(model), steps=128)
    copy_into(model, first)
    with pytest.raises(WeightError, match="written"):
        model(IDS)


def test_a_model_that_was_pickled_before_anchors_had_tags_still_trains(make_table):
    model = Embedding(make_table())
    model.anchor.data[:] = torch.tensor([64, -64, 2.0**-10, -(2.0**-10), 0])
    model._value.__dict__ = {"expected": 64.0, "is_checked": True}
    unpickled = pickle.loads(pickle.dumps(model))
    with unpickled.table.client:
        train(unpickled, Optimizer(unpickled))


@pytest.mark.parametrize("adds_to_it", [False, True])
def test_a_gradient_that_was_dropped_cannot_be_put_back(make_table, device, adds_to_it):
    model = Embedding(make_table()).to(device)
    optimizer = Optimizer(model)
    loss_of(model(IDS)).backward()
    kept = model.anchor.grad
    optimizer.zero_grad()
    model.anchor.grad = kept
    if adds_to_it:
        loss_of(model(IDS)).backward()
    with pytest.raises(WeightError, match="put back"):
        optimizer.step()
    model.zero_grad(set_to_none=False)
    loss_of(model(IDS)).backward()
    optimizer.step()
    assert versions_of(model.table)[:2] == [1, 1]


def test_nor_can_one_that_was_set_aside_for_another_pass(make_table):
    model = Embedding(make_table())
    loss_of(model(IDS)).backward()
    kept, model.anchor.grad = model.anchor.grad, None
    loss_of(model(IDS)).backward()
    model.anchor.grad = kept
    loss_of(model(IDS)).backward()
    with pytest.raises(WeightError, match="put back"):
        Optimizer(model).step()
