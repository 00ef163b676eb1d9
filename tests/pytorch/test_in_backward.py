"""An optimizer that pushes during `backward()` trains the same weights, and refuses what it cannot do."""

import pytest
import torch
from torch import nn
from twins import assert_close, loss_of, plain_embedding, random_ids, versions_of, weight_of

import embank
from embank.torch import Embedding, Optimizer, clip_grad_norm_, prefetch


@pytest.fixture
def trainer(make_table):
    embedding = Embedding(make_table())
    return embedding, Optimizer(embedding, in_backward=True)


def fused(optimizer):
    """As for TorchRec's tables, which take their step in the backward pass even on one host."""
    optimizer._early.is_fused = True
    return optimizer


def test_two_modules_of_one_table_train_as_plain_pytorch_does(make_table):
    table = make_table(optimizer=embank.Adagrad(lr=0.05, initial_accumulator=1e-4))
    plain, ours = plain_embedding(table).cpu(), nn.ModuleList([Embedding(table), Embedding(table)])
    theirs = torch.optim.Adagrad(plain.parameters(), lr=0.05, initial_accumulator_value=1e-4)
    sparse, batches = Optimizer(ours, in_backward=True), [random_ids(2, 6, 4) for _ in range(20)]
    for ids in prefetch(batches, {ours[0]: lambda it: it[0], ours[1]: lambda it: it[1]}):
        accepted = table.stats().updates_accepted
        sparse.zero_grad()
        loss_of(ours[0](ids[0]) * ours[1](ids[1])).backward()
        assert table.stats().updates_accepted == accepted, "on one host the push waits for step()"
        sparse.step()
        assert table.stats().updates_accepted == accepted + len(ids.unique())
        theirs.zero_grad()
        loss_of(plain(ids[0]) * plain(ids[1])).backward()
        theirs.step()
    assert_close(weight_of(table), plain.weight)


def test_a_module_that_is_unfrozen_later_is_trained_from_then_on(make_table):
    model = nn.ModuleList([Embedding(make_table()).requires_grad_(False), Embedding(make_table())])
    sparse, ids = Optimizer(model, in_backward=True), torch.tensor([3])
    for step in range(4):
        if step == 2:
            model.requires_grad_(True)
        sparse.zero_grad()
        (model[0](ids) * model[1](ids)).sum().backward()
        sparse.step()
    assert [sum(versions_of(it.table)) for it in model] == [2, 4]


def test_a_gradient_that_comes_after_the_push_raises_and_is_kept(make_table):
    model = nn.ModuleList([Embedding(make_table()), Embedding(make_table())])
    sparse, ids = fused(Optimizer(model, in_backward=True)), torch.tensor([3])
    model[1](ids).sum().backward()
    sparse.step()
    sparse.zero_grad()
    model[0].double()
    (model[0](ids) * model[1](ids)).sum().backward()
    with pytest.raises(RuntimeError, match="after the push"):
        sparse.step()
    sparse.step()
    assert [sum(versions_of(it.table)) for it in model] == [1, 2]


def test_a_push_that_fails_raises_in_step_and_keeps_its_gradient(trainer, monkeypatch):
    embedding, sparse = trainer
    fused(sparse)

    def fail(*_args, **_kwargs):
        raise embank.Error("no room")

    embedding(torch.tensor([3])).sum().backward()
    sparse.step()
    sparse.zero_grad()
    with monkeypatch.context() as patch:
        patch.setattr("embank._packed.push", fail)
        embedding(torch.tensor([3])).sum().backward()
    with pytest.raises(embank.Error, match="no room"):
        sparse.step()
    sparse.step()
    assert sum(versions_of(embedding.table)) == 2


def test_accumulating_clipping_and_scaling_raise(trainer):
    embedding, sparse = trainer
    scaler = torch.amp.GradScaler("cpu")
    scaler.scale(embedding(torch.tensor([3])).sum()).backward()
    with pytest.raises(RuntimeError, match="second since step"):
        embedding(torch.tensor([3])).sum().backward()
    with pytest.raises(RuntimeError, match="clipped"):
        clip_grad_norm_(embedding, sparse, 1.0)
    with pytest.raises(RuntimeError, match="GradScaler"):
        scaler.step(sparse)


def test_two_models_that_share_a_loader_each_push_in_their_own_pass(make_table):
    models = nn.ModuleList([Embedding(make_table()), Embedding(make_table())])
    optimizers = [Optimizer(it, in_backward=True) for it in models]
    for ids in prefetch([torch.tensor([3])] * 5, models):
        models.zero_grad()
        for loss in [it(ids).sum() for it in models]:
            loss.backward()
        for optimizer in optimizers:
            optimizer.step()
    assert [sum(versions_of(it.table)) for it in models] == [5, 5]


def test_so_do_two_passes_of_one_model_in_a_batch(make_table):
    model = nn.ModuleList([Embedding(make_table()), Embedding(make_table())])
    optimizer, plain = Optimizer(model, in_backward=True), [plain_embedding(it.table) for it in model]
    theirs = torch.optim.SGD([it.weight for it in plain], 0.1)
    for ids in prefetch([torch.tensor([3])] * 5, model):
        for modules, its_optimizer in (model, optimizer), (plain, theirs):
            for first, second in (0, 1), (1, 0):
                its_optimizer.zero_grad()
                (modules[first](ids) * modules[second](ids).detach()).sum().backward()
                its_optimizer.step()
    for ours, its in zip(model, plain, strict=True):
        assert_close(weight_of(ours.table), its.weight)


def test_a_second_stage_may_clear_the_gradient_that_the_first_has_pushed(make_table):
    embedding = Embedding(make_table())
    for _ in range(2):
        optimizer = Optimizer(embedding, in_backward=True, rows_state="keep")
        optimizer.zero_grad()
        embedding(torch.tensor([3])).sum().backward()
        optimizer.step()
    assert sum(versions_of(embedding.table)) == 2


def test_a_scaled_pass_that_has_raised_does_not_make_a_later_one_count_as_scaled(trainer):
    embedding, sparse = trainer
    (other := torch.ones(1, requires_grad=True)).register_hook(lambda _: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        torch.amp.GradScaler("cpu").scale(other.sum()).backward()
    embedding(torch.tensor([3])).sum().backward()
    sparse.step()
    assert sum(versions_of(embedding.table)) == 1
