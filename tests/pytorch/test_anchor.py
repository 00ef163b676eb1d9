"""The parameter that stands in for a table is never taken for its rows."""

import copy
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from twins import ROWS, assert_close, loss_of, versions_of

from embank.torch import Embedding, Optimizer, WeightError, convert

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
