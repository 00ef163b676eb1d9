"""A converted model trains as it did before, and its tables share their exchanges."""

import copy
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import reduce
from pathlib import Path

import pytest
import torch
from ranks import on_ranks
from torch import nn
from twins import ROWS, assert_close, assert_same_weights, loss_of, random_ids, spy_on

import embank
import embank.torch
from embank.torch import Optimizer, convert, prefetch

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

SGD = embank.Sgd(0.5)


class Mixed(nn.Module):
    """Has every kind of embedding that converting must keep as it is."""

    def __init__(self):
        super().__init__()
        self.padded = nn.Embedding(ROWS, 4, padding_idx=-1)
        self.overwritten = nn.Embedding(ROWS, 4, padding_idx=0)
        nn.init.normal_(self.overwritten.weight)
        self.bags = nn.ModuleList(
            nn.EmbeddingBag(ROWS, 4, mode=it, padding_idx=3) for it in ("sum", "mean", "max")
        )
        self.tied = nn.EmbeddingBag(ROWS, 4, include_last_offset=True)
        self.tied.weight = self.padded.weight
        self.frozen = nn.Embedding.from_pretrained(torch.randn(ROWS, 4))
        self.alias = self.frozen
        self.top = nn.Linear(4, 2)

    def forward(self, ids):
        single = (
            self.padded(ids[:, 0])
            + self.overwritten(ids[:, 1])
            + self.frozen(ids[:, 2]) * self.alias(ids[:, 3])
        )
        offsets = torch.arange(0, ids.numel() + 1, ids.shape[1], device=ids.device)
        pooled = sum(bag(ids[:, 1:3]) for bag in self.bags) + self.tied(ids.flatten(), offsets)
        return self.top(single * pooled)


def train(model, optimizer, batches):
    for ids in batches:
        optimizer.zero_grad()
        loss_of(model(ids)).backward()
        optimizer.step()


@pytest.mark.parametrize("rule", ["sgd", "adagrad"])
def test_a_converted_model_ends_with_the_weights_of_the_original(client, device, rule):
    make, ours = {
        "sgd": (lambda it: torch.optim.SGD(it, 0.1), embank.Sgd(0.1)),
        "adagrad": (lambda it: torch.optim.Adagrad(it, 0.05, eps=1e-3), embank.Adagrad(0.05, eps=1e-3)),
    }[rule]
    plain = Mixed().to(device)
    first, model = copy.deepcopy(plain), convert(copy.deepcopy(plain), client, optimizer=ours)
    assert not any(type(it) in (nn.Embedding, nn.EmbeddingBag) for it in model.modules())
    assert {it.name for it in client.tables()} == {
        "padded",
        "overwritten",
        "frozen",
        "bags.0",
        "bags.1",
        "bags.2",
    }
    batches = random_ids(60, 16, 4).to(device)
    train(plain, make(plain.parameters()), batches)
    train(model, Optimizer(model, dense=make(model.parameters())), batches)
    assert_same_weights(model, plain)
    assert (plain.overwritten.weight - first.overwritten.weight).abs().mean() > 0.005
    assert_close(model.eval()(batches[0]), plain(batches[0]))


@pytest.mark.parametrize("staleness", [None, embank.Staleness(slack=0)])
def test_many_tables_take_no_more_changes_of_the_catalog_than_one(client, staleness):
    def changes_for(prefix, *devices):
        model = nn.ModuleList(nn.Embedding(5 + i, 1 + i, device=it) for i, it in enumerate(devices))
        weights = {it: it.weight.detach().clone() for it in model if not it.weight.is_meta}
        before = max((it["revision"] for it in client.status()["tables"]), default=0)
        convert(model, client, prefix=prefix, staleness=staleness)
        assert all(torch.equal(it.weight, weight) for it, weight in weights.items())
        assert {it.staleness for it in client.tables()} == {staleness or embank.Staleness()}
        return max(it["revision"] for it in client.status()["tables"]) - before

    changes_for("first", "cpu")
    assert changes_for("many", *["cpu", "meta"] * 10) == changes_for("one", "cpu")


def test_a_filter_leaves_small_tables_dense(client):
    model = nn.ModuleDict({"small": nn.Embedding(3, 4), "large": nn.Embedding(300, 4).to(torch.bfloat16)})
    convert(model, client, include=lambda _, module: module.num_embeddings > 10, prefix="job.")
    assert type(model["small"]) is nn.Embedding and isinstance(model["large"], embank.torch.Embedding)
    assert [it.name for it in client.tables()] == ["job.large"]
    assert (model["large"](torch.tensor(1)).dtype, model["large"].num_embeddings) == (torch.bfloat16, 300)


def test_a_table_on_the_meta_device_starts_from_an_initialiser(client):
    huge = nn.Embedding(10**12, 64, device="meta", padding_idx=0)
    model = convert(huge, client, optimizer=SGD, init=embank.Uniform(2, 2))
    ids = torch.tensor([0, 10**12 - 1])
    model(ids).sum().backward()
    Optimizer(model).step()
    assert model(ids)[:, 0].tolist() == [0, 1.5]


class Scaled(nn.Embedding):
    def forward(self, input):
        return 2 * super().forward(input)


def tied_to_a_linear_layer():
    model = nn.Sequential(nn.Embedding(5, 4), nn.Linear(4, 5))
    model[1].weight = model[0].weight
    return model


def hooked():
    (module := nn.Embedding(5, 4)).register_forward_hook(lambda _, __, output: 2 * output)
    return module


@pytest.mark.parametrize(
    ("make", "says"),
    [
        (lambda: Scaled(5, 4), "forward of its own"),
        (lambda: nn.Embedding(5, 4, max_norm=1), "max_norm"),
        (lambda: nn.utils.parametrizations.weight_norm(nn.Embedding(5, 4)), "plain weight"),
        (hooked, "hooks"),
        (tied_to_a_linear_layer, "tied to '1.1'"),
    ],
)
def test_a_module_that_would_compute_something_else_is_refused(client, make, says):
    model = nn.Sequential(nn.Embedding(5, 4), make())
    with pytest.raises(ValueError, match=says):
        convert(model, client)
    assert (type(model[0]), client.tables()) == (nn.Embedding, [])


def test_converting_again_keeps_trained_rows_and_says_so(client):
    plain, ids = nn.Embedding(ROWS, 4), torch.arange(ROWS)

    def again(module=plain, **options):
        return convert(copy.deepcopy(module), client, **options)

    again(optimizer=SGD)
    with pytest.warns(RuntimeWarning, match="exists, so the model gets its rows"):
        again(nn.Embedding(ROWS, 4), optimizer=SGD)
    model = again(optimizer=SGD)  # Nothing to say, as the rows are still its weights.
    train(model, Optimizer(model), [ids])
    trained = model(ids).detach()
    del model
    with pytest.warns(RuntimeWarning, match="exists, so the model gets its rows"):
        assert_close(again(optimizer=SGD)(ids), trained)
    assert_close(again(if_exists="keep")(ids), trained)
    assert_close(again(if_exists="replace")(ids), plain.weight)


@dataclass
class Sample:
    ids: dict


def hashed(batch, field):
    return batch[:, field] * 7 % ROWS


# How to make a batch from ids of shape (samples, 3), and how to take one field's ids from it.
LAYOUTS = {
    "columns": (lambda ids: ids, lambda batch, field: batch[:, field]),
    "runs of columns": (
        lambda ids: ids.repeat_interleave(2, 1).roll(1, 1),
        lambda batch, field: batch[:, 2 * field : 2 * field + 2],
    ),
    "rows": (lambda ids: ids.t().contiguous().int(), lambda batch, field: batch[field].long()),
    "lists": (lambda ids: [it[it > 9] for it in ids.t()], lambda batch, field: batch[field]),
    "a dataclass": (lambda ids: Sample(dict(enumerate(ids.t()))), lambda batch, field: batch.ids[field]),
    "offsets": (lambda ids: ids // 2, lambda batch, field: batch + torch.tensor([0, 10, field + 20])),
    "hashed": (lambda ids: ids, hashed),
}


class Fields(nn.Module):
    def __init__(self, take):
        super().__init__()
        self.tables, self.take = nn.ModuleList(nn.Embedding(ROWS, 4) for _ in range(3)), take

    def forward(self, batch):
        return sum(it(self.take(batch, field)).view(-1, 4).mean(0) for field, it in enumerate(self.tables))


def sizes(calls):
    return [len(it) for it in calls]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_after_the_first_step_all_tables_share_one_exchange_and_are_prefetched(client, monkeypatch, layout):
    make, take = LAYOUTS[layout]
    plain, batches = Fields(take), [make(ids) for ids in random_ids(12, 16, 3)]
    model = convert(copy.deepcopy(plain), client, optimizer=SGD)
    lookups, prefetches = spy_on(monkeypatch, "fetch"), spy_on(monkeypatch, "announce")
    reads = spy_on(monkeypatch, "fetch", for_training=False)
    train(plain, torch.optim.SGD(plain.parameters(), 0.5), batches)
    train(model, Optimizer(model), prefetch(batches, model))
    assert_close(model.eval()(batches[0]), plain(batches[0]))
    expected = ([1] * 36, [], [1] * 3) if layout == "hashed" else ([1] * 3 + [3] * 11, [3] * 11, [3])
    assert (sizes(lookups), sizes(prefetches), sizes(reads)) == expected
    assert_same_weights(model, plain)


def test_a_wrong_guess_changes_no_result_and_is_corrected(client, monkeypatch):
    plain, batches = Fields(LAYOUTS["columns"][1]), random_ids(12, 16, 3)
    batches[0] = batches[0, :, :1]  # Any column might be any table's.
    batches = [*batches, batches[1, :5], batches[2, :1]]
    model = convert(copy.deepcopy(plain), client, optimizer=SGD)
    lookups = spy_on(monkeypatch, "fetch")
    train(plain, torch.optim.SGD(plain.parameters(), 0.5), batches)
    train(model, Optimizer(model), batches)
    assert_same_weights(model, plain)
    assert sizes(lookups) == [1, 1, 1, 3, 1, 1] + [3] * 12


def test_outputs_that_were_worked_out_ahead_are_dropped_if_a_call_differs(client, device):
    class Moody(nn.Module):
        """Its bags get the same ids in every step, but not always one to a bag, and not always at all."""

        def __init__(self):
            super().__init__()
            self.bags = nn.ModuleList(nn.EmbeddingBag(ROWS, 4) for _ in range(2))
            self.table, self.calls = nn.Embedding(ROWS, 4), 0

        def forward(self, ids):
            self.calls += 1
            used = self.bags[: 1 if self.calls % 5 == 0 else 2]
            pooled = sum(bag(ids.view(-1, 2 if self.calls % 3 == 0 else 1)).square().mean(0) for bag in used)
            return pooled + self.table(ids.view(-1, 4) if self.calls % 4 == 0 else ids).sum(-2).square().mean(
                0
            )

    plain, batches = Moody().to(device), random_ids(16, 8).to(device)
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.01))
    train(plain, torch.optim.SGD(plain.parameters(), 0.01), batches)
    train(model, Optimizer(model), batches)
    assert_same_weights(model, plain)


class Towers(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.left, self.right = nn.Embedding(ROWS, 4), nn.Embedding(ROWS, 4)

    def forward(self, ids):
        return self.left(ids[0]), self.right(ids[1])


def test_tables_that_are_fetched_together_may_each_have_a_backward_pass_of_their_own(client, device):
    plain = Towers().to(device)
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.1))
    pairs = (model, Optimizer(model)), (plain, torch.optim.SGD(plain.parameters(), lr=0.1))
    for ids in random_ids(4, 2, 6).to(device):
        for it, optimizer in pairs:
            optimizer.zero_grad()
            for output in it(ids):
                loss_of(output).backward()
            optimizer.step()
    assert_same_weights(model, plain)


def test_rows_that_were_fetched_ahead_do_not_outlive_a_step(client):
    class TwoSteps(nn.Module):
        def __init__(self):
            super().__init__()
            self.tables = nn.ModuleList(nn.Embedding(ROWS, 4) for _ in range(2))

        def forward(self, ids, optimizer):
            train(lambda ids: self.tables[0](ids) * self.tables[1](ids), optimizer, [ids, ids])

    plain = TwoSteps()
    model = convert(copy.deepcopy(plain), client, optimizer=SGD)
    for ids in random_ids(4, 8):
        plain(ids, torch.optim.SGD(plain.parameters(), 0.5))
        model(ids, Optimizer(model))
    assert_same_weights(model, plain)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("backend", ["aot_eager", "inductor"])
def test_a_converted_model_compiles_to_one_graph_and_is_prefetched(client, device, monkeypatch, backend):
    plain, batches = Mixed().to(device), [*random_ids(10, 16, 4).to(device), random_ids(7, 4).to(device)]
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.1))
    prefetches = spy_on(monkeypatch, "announce")
    train(plain, torch.optim.SGD(plain.parameters(), 0.1), batches)
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.1))
    torch.compiler.reset()
    compiled = torch.compile(model, backend=backend, fullgraph=True)
    train(compiled, optimizer, prefetch(batches, compiled))
    assert_same_weights(model, plain)
    assert sizes(prefetches) == [8] * 10
    with torch.no_grad():
        assert_close(compiled(batches[0]), plain(batches[0]))


def seeded(seed):
    torch.manual_seed(seed)
    return Mixed(), torch.randint(ROWS, (20, 16, 4), generator=torch.Generator().manual_seed(9))


def convert_and_train_under_ddp(table, rank):
    model, batches = seeded(rank)  # As with DDP's dense weights, rank 0's must win.
    parallel = nn.parallel.DistributedDataParallel(convert(model, table.client, optimizer=embank.Sgd(0.1)))
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.1))
    for ids in batches:
        optimizer.zero_grad()
        parallel(ids.chunk(4)[rank]).square().mean().backward()
        optimizer.step()
    optimizer.drain()
    return model.eval()(batches[0])


def test_four_ranks_match_the_original_on_their_joint_batch(client, tmp_path):
    plain, batches = seeded(0)
    optimizer = torch.optim.SGD(plain.parameters(), 0.1)
    for ids in batches:
        optimizer.zero_grad()
        plain(ids).square().mean().backward()
        optimizer.step()
    for output in on_ranks(4, convert_and_train_under_ddp, client.table("unused", 1), tmp_path):
        assert_close(output, plain(batches[0]))


def test_the_movielens_example_learns_and_matches_pytorch(tmp_path):
    pairs = torch.randint(1, 200, (20_000, 2)).tolist()
    lines = [f"{user}::{film}::{2 + 2 * ((user + film) % 2)}::978300760\n" for user, film in pairs]
    (tmp_path / "ratings.dat").write_text("".join(lines))
    command = [sys.executable, Path(__file__).parents[2] / "examples/movielens.py", tmp_path]
    output = subprocess.check_output(command, text=True, env=os.environ | {"OMP_NUM_THREADS": "1"})
    theirs, ours = (float(line.split()[-1]) for line in output.splitlines())
    assert ours == pytest.approx(theirs, abs=1e-4) and ours < 0.5


def test_workers_without_a_process_group_may_convert_at_once(client):
    """Lightning's ranks do, if they convert in `__init__`."""
    plain, ids = nn.Sequential(*(nn.Embedding(20_000, 16) for _ in range(4))), random_ids(5)

    def work(_):
        with embank.connect(client.address) as own:
            return torch.cat([module(ids) for module in convert(copy.deepcopy(plain), own)])

    with ThreadPoolExecutor(6) as pool:
        for output in pool.map(work, range(6)):
            assert_close(output, torch.cat([module(ids) for module in plain]))


def test_a_table_that_differs_in_any_one_row_brings_the_warning(client):
    vectors = torch.randn(5000, 2)
    with embank.connect(client.address) as earlier:
        convert(nn.Embedding.from_pretrained(vectors.clone()), earlier)
    vectors[4321] += 1
    with pytest.warns(RuntimeWarning, match="gets its rows and not the module's"):
        convert(nn.Embedding.from_pretrained(vectors), client)


class Builds(nn.Embedding):
    """It has nothing that is needed once it is built."""

    def __init__(self):
        super().__init__(ROWS, 4)

    def reset_parameters(self):
        nn.init.ones_(self.weight)


class Scales:
    def __call__(self, ids):
        return 2 * super().__call__(ids)


@pytest.mark.parametrize(
    ("bases", "attributes", "lost"),
    [((Scales, Builds), {}, "__call__"), ((Builds,), {"train": lambda self, _: self, "k": 2}, "k, train")],
)
def test_a_subclass_is_refused_if_it_would_lose_anything(client, bases, attributes, lost):
    with pytest.raises(ValueError, match=f"whose {lost} it would lose"):
        convert(nn.Sequential(Builds(), type("Own", bases, attributes)()), client)
    assert client.tables() == []
    convert(Builds(), client)


def test_weights_that_float32_cannot_hold_are_not_rounded(client):
    with pytest.raises(ValueError, match="round to float32"):
        convert(nn.Embedding(ROWS, 4, dtype=torch.float64), client)
    assert client.tables() == []
    assert convert(nn.Embedding(ROWS, 4).double(), client).weight.dtype == torch.float64


class WithContext(nn.Module):
    def __init__(self):
        super().__init__()
        self.users, self.items = nn.Embedding(ROWS, 4), nn.Embedding(ROWS, 4)

    def forward(self, _context, ids):
        return self.users(ids[:, 0]) * self.items(ids[:, 1])


@dataclass
class Unset:
    later: object = field(init=False)


class Unreadable(dict):
    def items(self):
        raise OSError


class Settings:
    def __getattr__(self, name):
        raise KeyError(name)


def cycle():
    node = {}
    node["parent"] = node["child"] = node
    return node


CONTEXTS = {
    "sparse": lambda: torch.eye(4).long().to_sparse(),
    "nested": lambda: torch.nested.nested_tensor([torch.arange(2), torch.arange(3)], layout=torch.jagged),
    "meta": lambda: torch.empty(6, dtype=torch.int64, device="meta"),
    "unset": Unset,
    "cycle": cycle,
    "deep and shared": lambda: reduce(lambda inner, _: [inner, inner], range(2000), []),
    "unreadable": Unreadable,
    "attributes": Settings,
}


@pytest.mark.parametrize("kind", CONTEXTS)
def test_forward_takes_any_argument_beside_its_ids(client, kind):
    plain, context = WithContext(), CONTEXTS[kind]()
    model = convert(copy.deepcopy(plain), client, optimizer=SGD)
    for batch in prefetch([(context, ids) for ids in random_ids(4, 6, 2)], model):
        assert_close(model(*batch), plain(*batch))
