"""embank's modules compute what PyTorch's do."""

import copy
import pickle

import pytest
import torch
from twins import ROWS, assert_close, loss_of, plain_bag, plain_embedding, random_ids, versions_of, weight_of

import embank
import embank.torch
from embank.torch import Embedding, EmbeddingBag, Optimizer

RULES = {
    "sgd": (embank.Sgd(lr=2.0), lambda weights: torch.optim.SGD(weights, lr=2.0)),
    "adagrad": (embank.Adagrad(lr=0.05), lambda weights: torch.optim.Adagrad(weights, lr=0.05)),
}


def square():
    return (random_ids(6, 4),)


def jagged():
    return random_ids(20), torch.tensor([0, 0, 3, 4, 11, 20])  # The first and last bags are empty.


def weighted():
    return *jagged(), torch.rand(20)


def int32():
    return tuple(tensor.int() for tensor in jagged())


CASES = {
    "embedding": (Embedding, {}, square),
    "embedding padded": (Embedding, {"padding_idx": 3}, square),
    "bag default": (EmbeddingBag, {}, square),
    "bag of one": (EmbeddingBag, {"padding_idx": 3}, lambda: (random_ids(24, 1),)),
    "bag sum": (EmbeddingBag, {"mode": "sum"}, jagged),
    "bag mean": (EmbeddingBag, {"mode": "mean"}, int32),
    "bag max": (EmbeddingBag, {"mode": "max"}, jagged),
    "bag weighted": (EmbeddingBag, {"mode": "sum"}, weighted),
    "bag weighted square": (EmbeddingBag, {"mode": "sum"}, lambda: (*square(), None, torch.rand(6, 4))),
    "bag last offset": (EmbeddingBag, {"mode": "mean", "include_last_offset": True}, jagged),
    "bag padded": (EmbeddingBag, {"mode": "mean", "padding_idx": 3}, jagged),
}


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("case", CASES)
def test_outputs_and_weights_match_pytorch_over_100_steps(make_table, device, rule, case):
    module_type, options, draw = CASES[case]
    table = make_table(optimizer=RULES[rule][0])
    first = weight_of(table)
    ours = module_type(table, **options).to(device)
    theirs = (plain_embedding if module_type is Embedding else plain_bag)(table, **options)
    trained = [row for row in range(ROWS) if row != options.get("padding_idx")]
    if "padding_idx" in options:
        theirs.weight.data[options["padding_idx"]] = 0  # As nn.Embedding's own initialiser leaves it.
    pairs = [(ours, Optimizer(ours)), (theirs, RULES[rule][1](theirs.parameters()))]

    for _ in range(100):
        inputs, outputs = draw(), []
        for module, optimizer in pairs:
            optimizer.zero_grad()
            outputs.append(module(*inputs))
            loss_of(outputs[-1]).backward()
            optimizer.step()
        assert outputs[0].device.type == device.type
        assert_close(*outputs)

    assert_close(weight_of(table)[trained], theirs.weight[trained])
    assert (weight_of(table) - first).abs().mean() > 0.02
    assert [row for row, version in enumerate(versions_of(table)) if version] == trained


@pytest.mark.parametrize("case", CASES)
def test_a_compiled_module_matches_pytorch_with_no_graph_break(make_table, device, case):
    module_type, options, draw = CASES[case]
    table = make_table()
    ours = module_type(table, **options).to(device)
    theirs = (plain_embedding if module_type is Embedding else plain_bag)(table, **options)
    padding_row = theirs.weight[3].detach().clone()
    if "padding_idx" in options:
        theirs.weight.data[3] = 0
    torch.compiler.reset()
    compiled = torch.compile(ours, backend="aot_eager", fullgraph=True)
    for _ in range(10):
        inputs = draw()
        for module, optimizer in (
            (compiled, Optimizer(ours)),
            (theirs, torch.optim.SGD(theirs.parameters(), 0.1)),
        ):
            optimizer.zero_grad()
            loss_of(module(*inputs)).backward()
            optimizer.step()
    if "padding_idx" in options:
        theirs.weight.data[3] = padding_row
    assert_close(weight_of(table), theirs.weight)
    if len(inputs) == 2:
        with pytest.raises(ValueError, match="must rise"):
            compiled(inputs[0], inputs[1].flip(0))


@pytest.mark.parametrize("mode", ["sum", "mean", "max", "weighted"])
def test_a_compiled_bag_with_padding_takes_any_number_of_ids(make_table, device, mode):
    table, options = make_table(), {"mode": mode.replace("weighted", "sum"), "padding_idx": 3}
    ours, theirs = EmbeddingBag(table, device=device, **options), plain_bag(table, **options)
    torch.compiler.reset()
    compiled, optimizer = torch.compile(ours, backend="aot_eager", fullgraph=True), Optimizer(ours)
    for length in range(6, 20):
        ids, offsets = random_ids(length), torch.tensor([0, 0, 2, 5])
        ids[[0, 1, 3]] = 3  # One bag is empty, one has only padding, and one has some.
        inputs = ids, offsets, torch.rand(length) if mode == "weighted" else None
        outputs = compiled(*inputs), theirs(*inputs)
        assert_close(*outputs)
        for output, its in zip(outputs, (optimizer, torch.optim.SGD(theirs.parameters(), 0.1)), strict=True):
            its.zero_grad()
            loss_of(output).backward()
            its.step()
    assert_close(weight_of(table), theirs.weight)


def test_per_sample_weights_get_their_gradient(make_table, device):
    table = make_table()
    ids, offsets, weights = weighted()
    gradients = [
        torch.autograd.grad(loss_of(bag(ids, offsets, weights.requires_grad_())), weights)[0]
        for bag in (EmbeddingBag(table, mode="sum", device=device), plain_bag(table, mode="sum"))
    ]
    assert_close(*gradients)


@pytest.mark.parametrize("rows", [255, 256, 65_535, 65_536])
def test_gradients_reach_the_right_rows_of_a_large_batch(make_table, device, rows):
    table = make_table(dim=1, init=embank.Zeros())
    bag, ids = EmbeddingBag(table, mode="sum", padding_idx=-1, device=device), torch.randperm(rows)
    output = bag(torch.stack([ids, torch.full_like(ids, -1), ids], dim=1))
    output.backward(torch.arange(rows).to(output).unsqueeze(1))
    Optimizer(bag, lr=0.5).step()
    table.flush()
    assert (-table.read(ids)[0]).flatten().tolist() == list(range(rows))


def test_an_output_can_be_changed_in_place(make_table, device):
    table = make_table()
    for module in Embedding(table, device=device), EmbeddingBag(table, device=device):
        module(torch.tensor([[1, 2]])).relu_().sum().backward()
        Optimizer(module).step()
    assert versions_of(table)[:4] == [0, 2, 2, 0]


def test_any_64_bit_integer_is_an_id_on_any_device(make_table, device):
    table = make_table()
    ids = torch.tensor([[0, -1], [-(2**63), 2**63 - 1]])
    expected = torch.from_numpy(table.read(ids.numpy())[0])
    embedding = Embedding(table, device=device)
    assert_close(embedding(ids.to(device)), expected)
    assert_close(embedding(ids.view(torch.uint64)), expected)
    assert_close(embedding(ids.t()), expected.transpose(0, 1))


@pytest.mark.parametrize("ids", [[], [-1, -1]])
def test_a_batch_with_no_real_id_gives_zeros_and_trains_nothing(make_table, device, ids):
    table = make_table()
    bag = EmbeddingBag(table, padding_idx=-1, device=device)
    output = bag(torch.tensor(ids, dtype=torch.int64), torch.tensor([0]))
    assert_close(output, torch.zeros(1, 8))
    output.sum().backward()
    Optimizer(bag).step()
    table.flush()
    assert table.stats().updates_acknowledged == 0


@pytest.mark.parametrize("way", ["eval", "no_grad", "inference_mode"])
def test_evaluation_sees_training_and_leaves_the_cache_alone(make_table, device, way):
    table = make_table(embank.CacheConfig(bytes=1 << 20), staleness=embank.Staleness(adaptive=False))
    ours, theirs = Embedding(table, device=device), plain_embedding(table)
    ids = torch.arange(10)
    for module, optimizer in (ours, Optimizer(ours)), (theirs, torch.optim.SGD(theirs.parameters(), 0.1)):
        for _ in range(5):
            optimizer.zero_grad()
            loss_of(module(ids)).backward()
            optimizer.step()
    before = table.stats()

    ours.train(way != "eval")
    with torch.enable_grad() if way == "eval" else getattr(torch, way)():
        assert_close(ours(torch.arange(ROWS)), theirs.weight)
    assert table.stats().lookups == before.lookups
    assert table.stats().cached_rows == before.cached_rows > 0
    assert versions_of(table) == [5] * 10 + [0] * (ROWS - 10)


def test_a_frozen_module_trains_nothing(make_table):
    table = make_table()
    embedding = Embedding(table).requires_grad_(False)
    scale = torch.ones(1, requires_grad=True)
    loss_of(embedding(random_ids(9)) * scale).backward()
    Optimizer(embedding).step()
    assert not any(versions_of(table))


def test_the_output_follows_the_modules_dtype(make_table, device):
    table = make_table()
    embedding = Embedding(table).to(device, torch.bfloat16)
    output = embedding(torch.tensor([1]))
    assert output.dtype == torch.bfloat16
    before = weight_of(table)[1]
    output.sum().backward()
    Optimizer(embedding).step()
    assert_close(weight_of(table)[1], before - 0.1)


def test_a_module_copies_and_pickles_without_its_rows(make_table):
    embedding = Embedding(make_table(dim=64))
    ids = torch.arange(10_000)
    expected = embedding(ids)
    embedding.prefetch(ids)
    pickled = pickle.dumps(embedding)
    assert len(pickled) < 5000
    with pytest.raises(embank.torch.WeightError, match="shares the live rows"):
        copy.deepcopy(embedding)
    with embank.torch.accept_current_rows():
        assert_close(copy.deepcopy(embedding)(ids), expected)
    unpickled = pickle.loads(pickled)
    with unpickled.table.client:
        assert_close(unpickled(ids), expected)


def test_mistakes_get_errors_that_say_what_to_do(make_table):
    table = make_table()
    with pytest.raises(TypeError, match=r"client\.table"):
        Embedding(1000)
    with pytest.raises(ValueError, match="max_norm is not supported"):
        Embedding(table, max_norm=1.0)
    with pytest.raises(TypeError, match="no option 'moed'"):
        EmbeddingBag(table, moed="sum")
    with pytest.raises(ValueError, match="mode must be"):
        EmbeddingBag(table, mode="median")
    with pytest.raises(ValueError, match="the last offset must be"):
        EmbeddingBag(table, include_last_offset=True)(torch.arange(4), torch.tensor([0, 3]))
    with pytest.raises(RuntimeError, match="the module's dtype"):  # As PyTorch's does.
        EmbeddingBag(table, mode="sum")(torch.arange(4), torch.tensor([0]), torch.ones(4).double())
    with pytest.raises(embank.torch.WeightError, match=r"table\.read"):
        Embedding(table, sparse=True, max_norm=None).weight.sum()
    with pytest.raises(TypeError, match=r"not torch\.float32"):
        Embedding(table)(torch.zeros(3))
    with pytest.raises(TypeError, match="the model itself"):
        Optimizer(Embedding(table).parameters())
    with pytest.raises(ValueError, match=r"no embank\.torch module"):
        Optimizer(torch.nn.Linear(1, 1))


def test_padding_is_recognised_among_unsigned_ids(make_table):
    embedding = embank.torch.Embedding(make_table(), padding_idx=2**64 - 1)
    rows = embedding(torch.tensor([1, 2**64 - 1], dtype=torch.uint64))
    assert rows.any(dim=1).tolist() == [True, False]
