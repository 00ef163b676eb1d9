"""What only a GPU can get wrong, because its copies and kernels run later than their calls.

`make test-cuda` runs these on one. On the CPU they check the same results, with nothing to race.
"""

import copy
import gc
from collections import deque
from contextlib import nullcontext

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint
from twins import ROWS, assert_close, assert_same_weights, loss_of, plain_bag, random_ids, weight_of

import embank
from embank.torch import Embedding, EmbeddingBag, EmbeddingBagCollection, Optimizer, _device, convert


def keep_busy(device):
    """Makes all later work on the current stream wait for about a quarter of a second."""
    if device.type == "cuda":
        torch.cuda._sleep(500_000_000)


def on_a_side_stream(device):
    return torch.cuda.stream(torch.cuda.Stream()) if device.type == "cuda" else nullcontext()


def bytes_in_tensors(device):
    gc.collect()
    if device.type == "cuda":
        return torch.cuda.memory_allocated()
    return sum(it.nbytes for it in gc.get_objects() if type(it) is torch.Tensor and not it.is_sparse)


@pytest.mark.parametrize("refilled", ["ids", "offsets", "weights"])
def test_a_pinned_input_may_be_refilled_once_forward_returns(make_table, device, refilled):
    table = make_table()
    bag = EmbeddingBag(table, mode="sum", device=device)
    inputs = {"ids": random_ids(20), "offsets": torch.tensor([0, 3, 11]), "weights": torch.rand(20)}
    expected = plain_bag(table, mode="sum")(*inputs.values())
    if device.type == "cuda":
        inputs = {name: tensor.pin_memory() for name, tensor in inputs.items()}
    for _ in range(3):  # Loading kernels and pinning new memory would wait for the GPU.
        keep_busy(device)
        bag(*inputs.values())
    output = bag(*inputs.values())
    inputs[refilled].zero_()
    assert_close(output, expected)


def test_a_prefetch_may_be_made_on_another_stream(make_table, device):
    table = make_table()
    embedding, weight = Embedding(table, device=device), weight_of(table)
    for _ in range(5):
        ids = random_ids(1000)
        with on_a_side_stream(device):
            keep_busy(device)
            embedding.prefetch(ids)
        assert_close(embedding(ids), weight[ids])


def test_a_step_waits_for_a_backward_pass_on_another_stream(make_table, device):
    table = make_table()
    embedding, first = Embedding(table, device=device), weight_of(table)[:4]
    sparse = Optimizer(embedding, lr=1.0)
    for _ in range(3):
        with on_a_side_stream(device):
            output = embedding(torch.arange(4))
            keep_busy(device)
            loss = output.sum()
            if device.type == "cuda":
                torch.cuda.default_stream().wait_stream(torch.cuda.current_stream())
        output.register_hook(lambda _: keep_busy(device))
        sparse.zero_grad()
        loss.backward()
        sparse.step()
    assert_close(weight_of(table)[:4], first - 3)


@pytest.mark.parametrize("mode", ["sum", "max"])
@pytest.mark.parametrize("training", [True, False])
@pytest.mark.parametrize(
    ("offsets", "says"), [([0, 3], "last offset"), ([0, 3, 2, 4], "must rise"), ([1, 4], "must rise")]
)
def test_bad_offsets_are_refused_wherever_they_are(make_table, device, mode, training, offsets, says):
    bag = EmbeddingBag(make_table(), mode=mode, include_last_offset=True, device=device)
    for place in "cpu", device:
        with pytest.raises(ValueError, match=says), torch.set_grad_enabled(training):
            bag(torch.arange(4), torch.tensor(offsets, device=place))


def test_no_rows_are_kept_once_the_gradient_is_cleared(make_table, device):
    embedding = Embedding(make_table(dim=256), device=device)
    sparse, before = Optimizer(embedding), bytes_in_tensors(device)
    for _ in range(8):
        sparse.zero_grad()
        embedding(torch.arange(1024)).sum().backward()  # A mebibyte of rows.
        sparse.step()
    embedding.zero_grad()
    assert bytes_in_tensors(device) - before < 1 << 19


class Fields(nn.Module):
    """Tables of two widths, with padding and bags. `call` stands between it and each of them."""

    def __init__(self, call=lambda table, ids: table(ids)):
        super().__init__()
        self.call = call
        self.tables = nn.ModuleList(
            [
                nn.Embedding(ROWS, 3, padding_idx=1),
                nn.Embedding(ROWS, 8),
                nn.EmbeddingBag(ROWS, 3, mode="mean", padding_idx=2),
                nn.Embedding(ROWS, 3),
                nn.Embedding(ROWS, 8, padding_idx=3),
            ]
        )

    def forward(self, ids):
        return [self.call(table, its) for table, its in zip(self.tables, ids, strict=True)]


def train_beside_the_original(client, device, call, steps=4):
    plain = Fields(call).to(device)
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.5))
    pairs = (model, Optimizer(model), "cpu"), (plain, torch.optim.SGD(plain.parameters(), 0.5), device)
    for ids in random_ids(steps, 5, 33, 2):
        for it, optimizer, place in pairs:
            optimizer.zero_grad()
            sum(map(loss_of, it(ids.to(place)))).backward()
            optimizer.step()
    assert_same_weights(model, plain)


@pytest.fixture
def copies(monkeypatch):
    """The names of the copies that are made from now on."""
    made = []
    for name in "_send", "_receive":
        original = getattr(_device, name)
        monkeypatch.setattr(_device, name, lambda *args, it=original: made.append(it.__name__) or it(*args))
    return made


def has_copies(device):
    return not _device.is_host(device)


def test_all_of_a_steps_tables_share_one_copy_each_way(client, device, copies):
    train_beside_the_original(client, device, lambda table, ids: table(ids))
    first_step = ["_send"] * 5 + ["_receive"]  # It shows where the batch keeps each table's ids.
    assert copies == (first_step + ["_send", "_receive"] * 3 if has_copies(device) else [])


def test_a_collections_tables_share_one_copy_each_way(make_table, device, copies):
    bags = EmbeddingBagCollection({"one": make_table(), "many": make_table(dim=5)}, device=device)
    bags({"one": random_ids(7), "many": random_ids(7, 3)}).values().sum().backward()
    Optimizer(bags).step()
    assert copies == (["_send", "_receive"] if has_copies(device) else [])


def test_many_rows_go_straight_from_a_few_pinned_buffers_of_the_cache(client, device, copies, monkeypatch):
    plain = nn.Sequential(nn.Embedding(4000, 64), nn.Embedding(4000, 64), nn.Embedding(4000, 32)).to(device)
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(50.0))
    pinned, register = [], _device._register
    monkeypatch.setattr(_device, "_register", lambda *args: pinned.append(register(*args)) or pinned[-1])
    batches = [torch.randperm(4000)[:3000] for _ in range(30)]
    loader = embank.torch.prefetch(batches, dict.fromkeys(model, lambda ids: ids))
    optimizers = Optimizer(model), torch.optim.SGD(plain.parameters(), 50.0)
    for ids in loader:
        copies.clear()
        for tables, optimizer, its in zip((model, plain), optimizers, (ids, ids.to(device)), strict=True):
            optimizer.zero_grad()
            sum(loss_of(it(its)) for it in tables).backward()
            optimizer.step()
    assert_same_weights(model, plain)
    if has_copies(device):
        assert copies == ["_send"] * 3 + ["_receive"], "one for each width, and one for all indices"
        assert 0 < len(pinned) < 24 and all(pinned) == (device.type == "cuda")


def test_outputs_that_were_gathered_together_may_be_changed_in_place(client, device):
    train_beside_the_original(client, device, lambda table, ids: table(ids).mul_(2).relu_())


@pytest.mark.parametrize("reentrant", [False, True])
def test_tables_that_were_gathered_together_may_be_checkpointed(client, device, reentrant):
    def call(table, ids):
        one = torch.ones((), device=device, requires_grad=True)
        return checkpoint(lambda one: (table(ids) * one).sin(), one, use_reentrant=reentrant)

    train_beside_the_original(client, device, call)


def test_tables_that_were_fetched_together_may_be_called_on_streams_of_their_own(client, device):
    def call(table, ids):
        if device.type != "cuda" or not isinstance(table, Embedding | EmbeddingBag):
            return table(ids)
        with torch.cuda.stream(stream := torch.cuda.Stream()):
            if table.embedding_dim == 3 and table.padding_idx == 1:
                keep_busy(device)  # The first table's call gathers for all, behind this.
            output = table(ids).clone()
        torch.cuda.current_stream().wait_stream(stream)
        output.record_stream(torch.cuda.current_stream())
        return output

    train_beside_the_original(client, device, call)


def test_an_overflow_shows_only_in_the_table_that_has_it(client, device):
    model, ids = convert(Fields().to(device), client), random_ids(5, 33, 2)
    ids[4, 0, 0] = 3
    for _ in range(3):
        model.zero_grad()
        outputs = model(ids)
        gradients = [torch.ones_like(it) for it in outputs]
        gradients[3][0, 0, 0] = gradients[4][0, 0, 0] = torch.inf  # The second is the padding's.
        torch.autograd.backward(outputs, gradients)
        assert [it.grad.isfinite().all().item() for it in model.parameters()] == [
            True,
            True,
            True,
            False,
            True,
        ]


def lookup_nodes(outputs):
    nodes, waiting = set(), [it.grad_fn for it in outputs]
    while waiting:
        if (node := waiting.pop()) and node not in nodes:
            nodes.add(node)
            waiting += [it for it, _ in node.next_functions]
    return sum(it.name() == "_LookupBackward" for it in nodes)


class Ragged(nn.Module):
    def __init__(self):
        super().__init__()
        options = {"mode": "sum"}, {"mode": "mean", "padding_idx": 2}, {"mode": "max"}, {"mode": "mean"}
        self.bags = nn.ModuleList(
            nn.EmbeddingBag(ROWS, 3 + 2 * (at == 3), **it) for at, it in enumerate(options)
        )

    def forward(self, features, is_moody=False):
        return [
            bag(ids, offsets // 2 if is_moody else offsets)
            for bag, (ids, offsets) in zip(self.bags, features, strict=True)
        ]


def test_ragged_bags_are_pooled_together_unless_they_get_other_offsets_than_the_batchs(client, device):
    def feature():
        lengths = torch.randint(5, (9,))
        return random_ids(int(lengths.sum())).to(device), (lengths.cumsum(0) - lengths).to(device)

    plain, nodes = Ragged().to(device), []
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.5))
    pairs = (plain, torch.optim.SGD(plain.parameters(), 0.5)), (model, Optimizer(model))
    for step in range(5):
        features = [feature() for _ in plain.bags]
        for it, optimizer in pairs:
            optimizer.zero_grad()
            sum(map(loss_of, outputs := it(features, is_moody=step == 3))).backward()
            optimizer.step()
        nodes.append(lookup_nodes(outputs))
    assert_same_weights(model, plain)
    assert nodes == [4, 2, 2, 4, 2], "a maximum is taken of a row for each id, whose number changes"


def test_all_tables_share_an_autograd_node(client, make_table, device):
    model, ids = convert(Fields().to(device), client), random_ids(5, 33, 2)
    assert [lookup_nodes(model(ids)) for _ in range(2)] == [5, 1]
    bags = EmbeddingBagCollection(
        {"a": make_table(), "b": make_table(dim=5), "c": make_table()}, device=device
    )
    assert lookup_nodes([bags({"a": ids[0], "b": ids[1], "c": ids[2]}).values()]) == 1


@pytest.mark.filterwarnings("ignore:The CUDA Graph is empty")
@pytest.mark.parametrize("kind", ["embedding", "bag", "collection", "fetched together", "compiled"])
def test_a_lookup_raises_while_a_cuda_graph_is_captured(client, make_table, device, monkeypatch, kind):
    ids = random_ids(5, 3, 2)
    torch.compiler.reset()
    module, input = {
        "embedding": (Embedding(make_table(), device=device), ids),
        "bag": (EmbeddingBag(make_table(), device=device), ids[0]),
        "collection": (EmbeddingBagCollection({"a": make_table()}, device=device), {"a": ids[0]}),
        "fetched together": (convert(Fields().to(device), client), ids),
        "compiled": (torch.compile(Embedding(make_table(), device=device), backend="aot_eager"), ids),
    }[kind]
    module(input), module(input)
    if device.type == "cuda":
        capture = torch.cuda.graph(torch.cuda.CUDAGraph())
    else:
        capture = nullcontext()
        monkeypatch.setattr(torch.cuda, "is_initialized", lambda: True)
        monkeypatch.setattr(torch.cuda, "is_current_stream_capturing", lambda: True)
    with pytest.raises(embank.torch.WeightError, match="CUDA graph"), capture:
        module(input)


def test_a_close_delivers_the_held_gradients_before_it_waits_for_the_gpu(client, monkeypatch):
    class Event:
        def synchronize(self):
            seen.append(client.table("held").read([1])[1].item())

    seen, bounds = [], embank.Staleness(adaptive=False)
    monkeypatch.setattr(embank.torch._device, "_BEING_READ", deque([(Event(), None)]))
    with embank.connect(client.address, cache=embank.CacheConfig(flush_interval=600)) as trainer:
        table = trainer.table("held", 1, staleness=bounds)
        trainer._before_close.add(embank.torch._device._unpin_all)
        for _ in range(5):
            table.lookup([1])
            table.update([1], [[1.0]])
        assert table.stats().dirty_rows == 1
    assert seen == [client.table("held").read([1])[1].item()]
