"""The rows' gradient lives and dies as a parameter's does, and whatever misses it says so."""

import copy
import gc

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint
from twins import assert_close, versions_of, weight_of

import embank
import embank.torch
from embank.torch import Embedding, EmbeddingBagCollection, Optimizer

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

ONE = torch.tensor([1])


@pytest.fixture
def table(make_table):
    """Row 1 of it ends at minus the sum of the gradients that were pushed."""
    return make_table(dim=1, optimizer=embank.Sgd(1.0), init=embank.Zeros())


@pytest.fixture
def model(table, device):
    model = nn.Sequential(Embedding(table), nn.Linear(1, 1, bias=False)).to(device)
    nn.init.ones_(model[1].weight)
    return model


def pushed(table):
    return -weight_of(table)[1].item()


def test_autograd_grad_stores_no_gradient(table, model):
    loss = model(ONE).sum()
    torch.autograd.grad(loss, list(model[1].parameters()), retain_graph=True)
    assert torch.autograd.grad(loss, list(model.parameters()), retain_graph=True)[0].sum() == 1
    loss.backward()
    Optimizer(model).step()
    assert pushed(table) == 1


def test_a_compiled_models_gradient_is_a_parameters_too(table, model):
    torch.compiler.reset()
    compiled = torch.compile(model, backend="aot_eager", fullgraph=True)
    (100 * compiled(ONE)).sum().backward()
    model.zero_grad()
    torch.autograd.grad(10 * compiled(ONE).sum(), list(model[1].parameters()))
    assert torch.autograd.grad(10 * compiled(ONE).sum(), list(model.parameters()))[0].sum() == 10
    with embank.torch.accept_current_rows():
        teacher = torch.compile(copy.deepcopy(model), backend="aot_eager", fullgraph=True)
    (compiled(ONE) + 1000 * teacher(ONE)).sum().backward()
    Optimizer(model).step()
    assert pushed(table) == 1


def test_a_backward_pass_for_some_inputs_reaches_the_rows_if_it_names_their_module(table, model):
    (10 * model(ONE)).sum().backward(inputs=list(model[1].parameters()))
    model(ONE).sum().backward(inputs=list(model.parameters()))
    Optimizer(model).step()
    assert pushed(table) == 1


def test_a_gradient_does_not_pass_to_a_new_model_of_the_same_table(table, model):
    (100 * model(ONE)).sum().backward()
    newer = Embedding(table)
    newer(ONE).sum().backward()
    Optimizer(newer).step()
    assert pushed(table) == 1


def test_a_copys_gradient_is_its_own(table, model):
    with embank.torch.accept_current_rows():
        teacher = copy.deepcopy(model)
    (model(ONE) + 10 * teacher(ONE)).sum().backward()
    Optimizer(model).step()
    assert pushed(table) == 1


@pytest.mark.parametrize("set_to_none", [True, False])
@pytest.mark.parametrize("through", ["model", "optimizer"])
@pytest.mark.parametrize("dtype", [torch.float32, torch.float16])
def test_any_zero_grad_drops_the_gradient(table, model, through, set_to_none, dtype):
    sparse = Optimizer(model.to(dtype))
    owner = model if through == "model" else torch.optim.SGD(model.parameters(), lr=0)
    for bad in torch.nan, 10:
        (bad * model(ONE)).sum().backward()
        owner.zero_grad(set_to_none)
        model(ONE).sum().backward()
        sparse.step()
        owner.zero_grad()
        (bad * model(ONE)).sum().backward()
        owner.zero_grad(set_to_none)
        sparse.step()
    assert (pushed(table), versions_of(table)[1]) == (2, 2)


def test_clearing_one_of_two_modules_that_share_a_table_keeps_the_others_gradient(table):
    both = nn.ModuleList([Embedding(table), Embedding(table)])
    (both[0](ONE) + 10 * both[1](ONE)).sum().backward()
    both[1].zero_grad()
    Optimizer(both).step()
    assert pushed(table) == 1


@pytest.mark.parametrize("set_to_none", [True, False])
def test_the_dense_optimizer_may_step_and_clear_first(table, model, set_to_none):
    optimizers = torch.optim.SGD(model.parameters(), lr=0, momentum=0.9, nesterov=True), Optimizer(model)
    for _ in range(5):
        model(ONE).sum().backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad(set_to_none)
    assert pushed(table) == 5


def test_a_backward_pass_that_fails_halfway_leaves_nothing_behind(table, model):
    def run_out_of_memory(_):
        raise MemoryError

    earlier = torch.ones(1, requires_grad=True).clone()
    earlier.register_hook(run_out_of_memory)
    with pytest.raises(MemoryError):
        ((10 * model(ONE)).sum() + earlier.sum()).backward()
    model.zero_grad()
    model(ONE).sum().backward()
    Optimizer(model).step()
    assert pushed(table) == 1


@pytest.mark.parametrize("reentrant", [False, True])
def test_uses_inside_and_outside_activation_checkpoints_add_up(table, model, device, reentrant):
    scale, sparse = torch.ones(1, requires_grad=True, device=device), Optimizer(model)
    for _ in range(2):
        model.zero_grad()
        first = model(ONE)
        second = checkpoint(lambda scale: model(ONE) * scale, scale, use_reentrant=reentrant)
        (first + second + model(ONE)).sum().backward()
    sparse.step()
    assert pushed(table) == 3


def test_activation_checkpointing_reuses_the_rows_of_any_number_of_calls(make_table, device):
    table = make_table()
    embedding, first = Embedding(table, device=device), weight_of(table)[:20]
    scale = torch.ones(8, requires_grad=True, device=device)
    calls = [checkpoint(lambda id: embedding(id) * scale, id, use_reentrant=False) for id in torch.arange(20)]
    table.update(range(20), torch.ones(20, 8).numpy())  # As another worker might.
    sum(calls).sum().backward()
    assert_close(scale.grad, first.sum(0))


@pytest.mark.parametrize("mistake", ["no optimizer", "a dropped optimizer", "another model's"])
def test_a_dense_step_raises_if_no_optimizer_trains_the_rows_that_it_holds(table, model, mistake):
    _other = Optimizer(Embedding(table)) if mistake == "another model's" else None
    if mistake == "a dropped optimizer":
        Optimizer(model)
        gc.collect()
    model(ONE).sum().backward()
    model[1].weight.grad += 1
    with pytest.raises(embank.torch.WeightError, match=f"{table.name}.* not being trained"):
        torch.optim.SGD(model.parameters(), lr=1).step()
    assert model[1].weight == 1


def test_rows_that_are_never_stepped_bring_a_warning(table, model):
    optimizer = Optimizer(Embedding(table))  # Another model's.
    with pytest.warns(RuntimeWarning, match=f"{table.name}.* not being trained") as caught:
        for _ in range(5):
            model.zero_grad()
            model(ONE).sum().backward()
            optimizer.step()
    assert len(caught) == 1


def test_the_rows_may_step_less_often_than_an_optimizer_of_the_other_weights(table, model):
    dense, sparse = torch.optim.SGD(model[1].parameters(), lr=0), Optimizer(model)
    for step in range(1, 41):
        dense.zero_grad()
        model(ONE).sum().backward()
        dense.step()
        if step % 10 == 0:
            sparse.step()
            sparse.zero_grad()
    assert (pushed(table), versions_of(table)[1]) == (40, 4)


def test_clipping_the_models_parameters_clips_the_rows(table, model):
    nn.init.ones_(model[1].weight)
    dense, sparse = torch.optim.SGD(model.parameters(), lr=0), Optimizer(model)
    (model(ONE) + model[1].weight).sum().backward()
    nn.utils.clip_grad_norm_(model.parameters(), 0.1)
    dense.step()
    dense.zero_grad()
    sparse.step()
    assert pushed(table) == pytest.approx(0.1 / 2**0.5, rel=1e-5)


@pytest.mark.parametrize("collection", [False, True])
def test_a_table_that_was_opened_twice_gets_one_update(table, collection):
    again = table.client.table(table.name)
    if collection:
        model = EmbeddingBagCollection({"a": table, "b": again})
        model({"a": ONE, "b": ONE}).values().sum().backward()
    else:
        model = nn.ModuleList([Embedding(table), Embedding(again)])
        (model[0](ONE) + model[1](ONE)).sum().backward()
    sparse = Optimizer(model)
    assert embank.torch.clip_grad_norm_(model, sparse, 10).item() == 2
    sparse.step()
    assert (pushed(table), versions_of(table)[1]) == (2, 1)


def test_a_step_that_one_table_refuses_trains_no_other(table, make_table):
    both = nn.ModuleList([Embedding(table), Embedding(make_table())])
    (both[0](ONE).sum() + torch.nan * both[1](ONE).sum()).backward()
    with pytest.raises(ValueError, match="finite"):
        Optimizer(both).step()
    assert not any(versions_of(table))


@pytest.mark.filterwarnings("ignore::UserWarning", "ignore::DeprecationWarning")
@pytest.mark.parametrize("is_model_compiled", [False, True])
def test_compiled_autograd_is_refused_by_name(table, model, is_model_compiled):
    torch.compiler.reset()
    loss = (torch.compile(model, backend="aot_eager") if is_model_compiled else model)(ONE).sum()
    compiled_autograd = torch._dynamo.compiled_autograd._enable(torch.compile(backend="eager"))
    with pytest.raises(embank.torch.WeightError, match="compiled_autograd off"), compiled_autograd:
        loss.backward()
    model.zero_grad()
    model(ONE).sum().backward()
    Optimizer(model).step()
    assert pushed(table) == 1


def test_a_step_that_a_hook_takes_during_the_backward_pass_has_its_gradient(table, model, device):
    # Autograd has a thread for each device, so only a hook on the model's own is sure to run after the model.
    sparse, late = Optimizer(model), torch.ones(1, requires_grad=True, device=device).clone()
    late.register_hook(lambda _: sparse.step())
    (model(ONE).sum() + late.sum()).backward()
    assert pushed(table) == 1


def test_clipping_a_model_with_another_optimizers_table_raises(table, make_table):
    both = nn.ModuleList([Embedding(table), Embedding(make_table())])
    (both[0](ONE).sum() + both[1](ONE).sum()).backward()
    with pytest.raises(embank.torch.WeightError, match="neither counted nor clipped"):
        embank.torch.clip_grad_norm_(both, Optimizer(both[0]), 0.1)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_anomaly_detection_checks_each_part_of_a_gradient(table):
    both = nn.ModuleList([Embedding(table), Embedding(table)])
    sparse = Optimizer(both)
    with torch.autograd.detect_anomaly():
        (both[0](ONE) + both[1](ONE)).sum().backward()
        sparse.step()
        with pytest.raises(RuntimeError, match=r"_LookupBackward.*nan"):
            both[0](ONE).backward(torch.full((1, 1), torch.nan))
    assert pushed(table) == 2


def test_a_gradient_that_a_hook_keeps_is_not_the_one_that_is_stored(table, model):
    kept = []
    model[0].weight.register_hook(kept.append)
    model(ONE).sum().backward()
    model[0].weight.grad.mul_(3)
    Optimizer(model).step()
    assert (kept[0].sum(), pushed(table)) == (1, 3)


def test_two_tables_cannot_share_one_gradient(make_table):
    one, other = Embedding(make_table()), Embedding(make_table())
    one(ONE).sum().backward()
    with pytest.raises(embank.torch.WeightError, match="clone"):
        other.weight.grad = one.weight.grad


def test_modules_share_a_compiled_graph_and_each_trains_its_own_table(make_table, device):
    torch.compiler.reset()
    tables = [make_table(dim=1, optimizer=embank.Sgd(1.0), init=embank.Zeros()) for _ in range(10)]
    modules = nn.ModuleList(Embedding(it, device=device) for it in tables)
    compiled = [torch.compile(it, backend="aot_eager", fullgraph=True) for it in modules]
    sum(number * it(ONE) for number, it in enumerate(compiled)).sum().backward()
    Optimizer(modules).step()
    assert [-it(ONE).item() for it in compiled] == [*map(pushed, tables)] == [*range(10)]


def test_deleting_the_gradient_clears_it(table, model):
    model(ONE).sum().backward()
    del model[0].weight.grad
    assert model[0].weight.grad is None
