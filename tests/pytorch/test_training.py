"""What people do in a training loop works as it does with `nn.Embedding`."""

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader, TensorDataset
from twins import assert_close, loss_of, plain_embedding, random_ids, spy_on, versions_of, weight_of

import embank
import embank.torch
from embank.torch import Embedding, Optimizer, prefetch


class Trainer:
    """An embedding and a linear layer under Adagrad, which shows duplicates that were not summed."""

    def __init__(self, embedding: nn.Module, device: torch.device) -> None:
        torch.manual_seed(1)
        self.model = nn.Sequential(embedding, nn.Linear(8, 3)).to(device)
        self.ours = isinstance(embedding, Embedding)
        if self.ours:
            self.dense = torch.optim.SGD(self.model.parameters(), lr=0.1)
            self.sparse = Optimizer(self.model)
        else:
            self.dense = torch.optim.SGD(self.model[1].parameters(), lr=0.1)
            self.sparse = torch.optim.Adagrad(embedding.parameters(), lr=0.05, initial_accumulator_value=1e-4)

    def loss(self) -> torch.Tensor:
        return loss_of(self.model(random_ids(6, 4)))

    def step(self) -> None:
        for optimizer in self.dense, self.sparse:
            optimizer.step()
            optimizer.zero_grad()

    def clip(self, max_norm: float) -> torch.Tensor:
        if self.ours:
            return embank.torch.clip_grad_norm_(self.model, self.sparse, max_norm)
        return nn.utils.clip_grad_norm_(self.model.parameters(), max_norm)


@pytest.fixture
def assert_loop_matches(make_table, device):
    def check(loop) -> None:
        table = make_table(optimizer=embank.Adagrad(lr=0.05, initial_accumulator=1e-4))
        first = weight_of(table)
        trainers, results = [], []
        for embedding in plain_embedding(table), Embedding(table):
            trainers.append(Trainer(embedding, device))
            if not trainers[-1].ours:
                embedding.register_forward_pre_hook(lambda _, inputs: inputs[0].to(device))
            results.append(loop(trainers[-1]) or [])
        theirs, ours = trainers
        assert_close(weight_of(table), theirs.model[0].weight)
        assert_close(ours.model[1].weight, theirs.model[1].weight)
        assert results[1] == pytest.approx(results[0], rel=1e-4)
        assert (weight_of(table) - first).abs().mean() > 0.005

    return check


def test_a_scheduler_sets_the_rate_of_each_push(assert_loop_matches):
    def loop(it):
        warm_up = torch.optim.lr_scheduler.LambdaLR(it.sparse, lambda step: step / 10)
        for _ in range(20):
            it.loss().backward()
            it.step()
            warm_up.step()
        return warm_up.get_last_lr()

    assert_loop_matches(loop)


def test_accumulated_gradients_make_one_update(assert_loop_matches):
    def loop(it):
        for _ in range(10):
            it.loss().backward()
            (it.loss() + it.loss()).backward()
            it.loss()  # A forward pass with no backward pass adds nothing.
            it.step()

    assert_loop_matches(loop)


def test_zero_grad_drops_gradients(assert_loop_matches):
    def loop(it):
        for step in range(10):
            it.loss().backward()
            it.sparse.zero_grad(set_to_none=step % 2 == 0)
            it.loss().backward()
            it.step()

    assert_loop_matches(loop)


@pytest.mark.parametrize("clip", [False, True])
def test_grad_scaler_unscales_and_skips_overflows(assert_loop_matches, device, clip):
    def loop(it):
        scaler, norms = torch.amp.GradScaler(device.type), []
        for step in range(12):
            for _ in range(2):
                scaler.scale(it.loss() * (1e38 if step % 5 == 2 else 1)).backward()
            if clip:
                scaler.unscale_(it.dense)
                scaler.unscale_(it.sparse)
                norms.append(it.clip(0.1).nan_to_num(0, 0).item())
            scaler.step(it.dense)
            scaler.step(it.sparse)
            scaler.update()
            it.model.zero_grad()
        assert scaler.get_scale() == 2**14
        return norms

    assert_loop_matches(loop)


def test_a_compiled_model_trains_without_recompiling_at_every_step(assert_loop_matches):
    def loop(it):
        graphs = []

        def counting_backend(graph, _inputs):
            graphs.append(graph)
            return graph

        compiled = torch.compile(lambda ids: loss_of(it.model(ids)), backend=counting_backend)
        for _ in range(10):
            compiled(random_ids(6, 4)).backward()
            it.step()
        assert 1 <= len(graphs) <= 3

    assert_loop_matches(loop)


def test_autocast_works(make_table, device):
    table = make_table()
    trainer = Trainer(Embedding(table), device)
    with torch.autocast(device.type, torch.bfloat16):
        loss = loss_of(trainer.model(torch.tensor([1, 1, 2])))
    loss.backward()
    trainer.step()
    assert versions_of(table)[:4] == [0, 1, 1, 0]


def test_modules_that_share_a_table_make_one_update(make_table):
    table = make_table()
    both = nn.ModuleList([Embedding(table), embank.torch.EmbeddingBag(table, mode="sum")])
    before = weight_of(table)
    (both[0](torch.tensor([0, 1])).sum() + both[1](torch.tensor([[1, 1, 2]])).sum()).backward()
    Optimizer(both, lr=1.0).step()
    assert_close((before - weight_of(table))[:4, 0], torch.tensor([1.0, 3, 1, 0]))
    assert versions_of(table)[:4] == [1, 1, 1, 0]


@pytest.mark.parametrize("reentrant", [False, True])
def test_activation_checkpointing_reuses_the_rows_of_the_first_pass(make_table, device, reentrant):
    table = make_table()
    embedding, ids = Embedding(table, device=device), torch.tensor([4])
    first = weight_of(table)[4]
    scale = torch.ones(8, requires_grad=True, device=device)
    output = checkpoint(lambda scale: embedding(ids) * scale, scale, use_reentrant=reentrant)
    table.update([4], torch.full((1, 8), 10.0).numpy())  # As another worker might.
    output.sum().backward()
    Optimizer(embedding).step()
    assert_close(scale.grad, first)
    assert_close(weight_of(table)[4], first - 1.1)


def test_a_gradient_that_is_refused_stays_until_it_is_dropped(make_table):
    table = make_table()
    embedding = Embedding(table)
    sparse = Optimizer(embedding)
    (embedding(torch.tensor([0])) * torch.inf).sum().backward()
    for _ in range(2):
        with pytest.raises(ValueError):
            sparse.step()
    sparse.zero_grad()
    sparse.step()
    assert not any(versions_of(table))


@pytest.mark.parametrize(("workers", "depth"), [(0, 1), (2, 3)])
def test_prefetching_changes_no_result_under_sgd(make_table, device, workers, depth):
    cache = embank.CacheConfig(bytes=1 << 20, max_read_delay=600.0)
    table = make_table(cache, staleness=embank.Staleness(adaptive=False))
    ours, theirs = Embedding(table, device=device), plain_embedding(table)
    pairs = [(ours, Optimizer(ours)), (theirs, torch.optim.SGD(theirs.parameters(), lr=0.1))]
    plain = DataLoader(TensorDataset(random_ids(200, 3)), batch_size=10, num_workers=workers)
    loader = prefetch(plain, {ours: lambda batch: batch[0]}, depth=depth)
    assert len(loader) == 20

    for _ in range(2):
        for number, ((ids,), (expected,)) in enumerate(zip(loader, plain, strict=True)):
            assert torch.equal(ids, expected)
            if number % 7 == 3:
                continue
            for module, optimizer in pairs:
                optimizer.zero_grad()
                loss_of(module(ids)).backward()
                optimizer.step()
    assert_close(weight_of(table), theirs.weight)


def test_prefetching_asks_for_the_next_batchs_rows(make_table, monkeypatch):
    table = make_table()
    embedding, asked = Embedding(table), spy_on(monkeypatch, "announce")
    loader = prefetch(torch.arange(4).view(4, 1), {embedding: lambda ids: ids})
    assert [len(asked) for _ in loader] == [3, 4, 4, 4]
    embedding.eval()
    assert [len(asked) for _ in loader] == [4] * 4
