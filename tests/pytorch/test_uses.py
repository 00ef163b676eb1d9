"""A resumed model, a fork, a scorer and an export compute what training did, or refuse."""

import copy
import uuid
import zipfile
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from deployed import Serving
from ranks import on_ranks
from torch import nn
from uses import assert_same_or_refused, by_programs, loaders

import embank
from embank.torch import RowsMismatch, ServedTable, WeightError, convert, load_version, publish
from embank.torch.saves import _save_writer

IDS = torch.tensor([[3, 3, 1], [0, 7, 10**9 + 7], [5, 3, 2**45], [8, 9, 9]])


class Converted(nn.Module):
    def __init__(self, client, rows=50, mode="sum", padding=3, pads_one=3, buckets=2**40):
        super().__init__()
        self.one = nn.Embedding(rows, 2, padding_idx=pads_one)
        self.bag = nn.EmbeddingBag(buckets, 2, mode=mode, padding_idx=padding, device="meta")
        self.top, self.kept = nn.Linear(4, 1), [self.one.weight, self.bag.weight]
        if client:
            convert(self, client, if_exists="keep")

    def forward(self, ids):
        one = self.one(ids % self.one.num_embeddings).sum(1) + self.one.weight[:4].mean(0) * self.kept[0][5]
        return self.top(torch.cat([one, self.bag(ids % self.bag.num_embeddings)], 1))


class Native(nn.Module):
    def __init__(self, client, modes=("sum", "mean"), padding=3, features="aubv", is_weighted=False):
        """`features` has each one's name and then its table's. The two bags share a table."""
        super().__init__()
        table = partial(client.table, dim=2) if client else partial(ServedTable, dim=2)
        self.first, self.second = (
            embank.torch.EmbeddingBag(table("shared"), mode=it, padding_idx=padding) for it in modes
        )
        tables = {name: table(it) for name, it in zip(features[::2], features[1::2], strict=True)}
        self.bags = embank.torch.EmbeddingBagCollection(tables, is_weighted=is_weighted)
        self.top = nn.Linear(8, 1)

    def forward(self, ids):
        pooled = self.bags({"a": ids, "b": ids[:, 0]}).values()
        return self.top(torch.cat([self.first(ids), self.second(ids), pooled], 1))


# What changes, and the error. A scorer applies another order of columns.
CHANGES = [
    (Converted, {}, None),
    (Converted, {"rows": 60}, "num_embeddings=60, saved as 50"),
    (Converted, {"buckets": 1_000_003}, f"num_embeddings=1000003, saved as {2**40}"),
    (Converted, {"mode": "mean"}, "mode='mean', saved as 'sum'"),
    (Converted, {"padding": None}, "padding_idx=None, saved as 3"),
    (Converted, {"pads_one": 0}, "padding_idx=0, saved as 3"),
    (Native, {}, None),
    (Native, {"modes": ("mean", "sum")}, "mode='mean', saved as 'sum'"),
    (Native, {"padding": -1}, "padding_idx=-1, saved as 3"),
    (Native, {"is_weighted": True}, "is_weighted=True, saved as False"),
    (Native, {"features": "buav"}, "'b' reads the table 'u', saved with 'v'"),
    (Native, {"features": "bvau"}, "'b', of the table 'v', was saved after the feature 'a'"),
]


def train_and_write(model, folder):
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.parameters(), lr=0.1))
    for _ in range(3):
        optimizer.zero_grad()
        (model(IDS) - 1).square().mean().backward()
        optimizer.step()
    embank.torch.save(folder / "save", {"model": model})
    publish(folder / "served", model, dtype="f32")
    with torch.no_grad():
        return model.eval()(IDS)


@pytest.mark.parametrize(
    ("kind", "changes", "refusal"), CHANGES, ids=lambda it: getattr(it, "__name__", str(it))
)
def test_each_change_is_applied_or_refused_by_each_loader(shared_client, tmp_path, kind, changes, refusal):
    address, namespace = shared_client.address, f"uses{uuid.uuid4().hex}"
    with embank.connect(address, namespace=namespace) as client:
        expected = train_and_write(kind(client), tmp_path)
    reorders = changes.get("features") == "bvau"
    example = (IDS[:3, :2],) if reorders or not changes else None
    for name, load in loaders(partial(kind, **changes), namespace, address, tmp_path, example).items():
        own, options = None if reorders and name in ("load_version", "export") else refusal, {}
        if "features" in changes and name == "warm_start":  # It pairs the tables by their features.
            own = "saved after"
        elif reorders and name in ("keep going", "roll back"):
            options = {"strict": False}
        with ExitStack() as stack:
            assert_same_or_refused(partial(load, stack, **options), (IDS,), expected, refusal=own)


def test_a_follower_passes_over_a_version_with_another_use_also_through_embank_serve(
    client, tmp_path, monkeypatch
):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    expected = train_and_write(Converted(client), tmp_path)
    loaded = load_version(tmp_path / "served", scorer := Converted(None))
    publish(tmp_path / "served", Converted(client, mode="max"))
    with pytest.raises(RowsMismatch, match="saved as 'max'"):
        loaded.refresh()
    torch.testing.assert_close(scorer(IDS), expected)
    with Serving(tmp_path, tmp_path / "served") as reader, pytest.raises(RowsMismatch, match="as 'max'"):
        load_version(f"grpc://{reader.address}", Converted(None))


class Holder:
    def __init__(self, model):
        self.state_dict, self.load_state_dict = model.state_dict, model.load_state_dict


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("wrap", [lambda it: it, Holder], ids=["model", "holder"])
def test_a_retired_feature_leaves_its_rows_to_no_neighbour(client, tmp_path, monkeypatch, wrap, is_old):
    def new(*sizes):
        return convert(nn.ModuleList(nn.Embedding(it, 2) for it in sizes), client, if_exists="keep")

    if is_old:  # As release 0.5 wrote it.
        finish = _save_writer.SaveWriter.finish
        monkeypatch.setattr(_save_writer.SaveWriter, "finish", lambda *it: it[1].pop("uses") and finish(*it))
    embank.torch.save(tmp_path, {"model": wrap(new(100, 50, 200))})
    with pytest.raises(RowsMismatch, match="'0' has num_embeddings=50, saved as 100"):
        embank.torch.resume(tmp_path, {"model": wrap(new(50, 200))}, tables="roll back", strict=False)


def test_a_state_dict_does_not_load_with_another_num_embeddings(client):
    state = copy.deepcopy(Converted(client, buckets=10**9).state_dict())
    with pytest.raises(RowsMismatch, match=f"num_embeddings={2**40}, saved as {10**9}"):
        (model := Converted(client)).load_state_dict(state)
    with embank.torch.accept_current_rows():
        model.load_state_dict(state)


def test_a_collection_that_release_0_4_saved_is_forked_by_its_tables_names(client, tmp_path):
    def new(prefix):
        tables = {it: client.table(prefix + it, 4, init=embank.Zeros()) for it in ("user", "ad")}
        return nn.Sequential(embank.torch.EmbeddingBagCollection(tables))

    zipfile.ZipFile(Path(__file__).with_name("collection-of-0.4.zip")).extractall(tmp_path)
    with pytest.raises(RowsMismatch, match="save it anew"):
        embank.torch.warm_start(tmp_path, new("other."))
    embank.torch.warm_start(tmp_path, model := new(""))
    assert (model({"user": torch.arange(4), "ad": torch.arange(4)}).values() == 1).all()


def new_tower(client=None):
    model = nn.Sequential(nn.Embedding(9, 2), nn.Linear(2, 1), nn.BatchNorm1d(1))
    return convert(model, client, if_exists="keep") if client else model


def fork_own_towers(folder, table, rank):
    torch.manual_seed(rank)
    embank.torch.save(folder / "save", {"model": (source := new_tower(table.client))})
    publish(folder / "served", source)
    with embank.connect(table.client.address, namespace="fork") as client:
        embank.torch.warm_start(folder / "save", fork := new_tower(client))
        dist.barrier()
    return source[1].weight.tolist(), fork[1].weight.tolist()


def test_weights_that_differ_between_ranks_go_to_their_ranks_or_are_named(client, tmp_path):
    first, second = on_ranks(2, partial(fork_own_towers, tmp_path), client.table("unused", 1), tmp_path)
    assert first[0] == first[1] != second[0] == second[1]
    with embank.connect(client.address, namespace="alone") as alone:
        for model, load in (
            (new_tower(alone), partial(embank.torch.warm_start, tmp_path / "save")),
            (new_tower(), partial(load_version, tmp_path / "served", strict=False)),
        ):
            with pytest.raises(RowsMismatch, match=r"own '1\.weight'"):
                load(model)
            load(model, resized=["1.*"])
            assert model[1].weight.tolist() == first[0]


def test_a_version_and_a_save_have_no_special_ids_of_an_earlier_model(client, tmp_path):
    table = client.table("ads", 2, init=embank.Uniform(1, 2))
    client._connect().set_special_ids([(table._open().identity()[0], 3, 5)])
    publish(tmp_path / "served", model := embank.torch.Embedding(table), dtype="f32")
    embank.torch.save(tmp_path / "save", {"model": model})
    for place in "served", "save":
        rows = embank.serving.Reader(tmp_path / place).lookup(IDS)
        torch.testing.assert_close(torch.from_numpy(rows), model(IDS).detach())


class Pair(nn.Module):
    def __init__(self, mode="sum"):
        super().__init__()
        self.one, self.bag = nn.Embedding(9, 2), nn.EmbeddingBag(9, 2, mode=mode, include_last_offset=True)

    def forward(self, ids, others, offsets):
        return self.one(ids).sum(0) + self.bag(others, offsets)


@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
def test_an_export_tells_its_inputs_apart_and_pools_nothing_beyond_the_last_offset(client, tmp_path, mode):
    publish(tmp_path, model := convert(Pair(mode), client).eval(), dtype="f32")
    load_version(tmp_path, scorer := Pair(mode))
    dummy, offsets = torch.zeros(4, dtype=torch.int64), torch.tensor([0, 1, 3])
    ids, others = torch.tensor([1, 2]), torch.tensor([3, 4, 5, 0, 8])
    for score in scorer, by_programs(scorer, (dummy, dummy, torch.tensor([0, 2, 4])), tmp_path):
        torch.testing.assert_close(score(ids, others, offsets), model(ids, others[:3], offsets))


@pytest.mark.filterwarnings("ignore")
def test_a_scorer_cannot_be_traced(client, tmp_path):
    publish(tmp_path, convert(new_tower(), client))
    load_version(tmp_path, scorer := new_tower())
    with pytest.raises(WeightError, match=r"embank\.torch\.export"):
        torch.onnx.export(scorer, (torch.tensor([1, 2]),), tmp_path / "traced.onnx", dynamo=False)


def test_a_small_weight_is_that_of_the_scorers_present_version(client, tmp_path):
    publish(tmp_path, model := Converted(client), dtype="f32")
    loaded = load_version(tmp_path, scorer := Converted(None))
    uses = lambda it: torch.ones(50) @ it, lambda it: it.T, lambda it: 2 * it[1:] - it[0], len, torch.tanh
    for _ in range(2):
        for use in uses:
            torch.testing.assert_close(use(scorer.one.weight), use(model.one.weight.detach().clone()))
        model.one.table.overwrite([2], torch.ones(1, 2))
        publish(tmp_path, model, dtype="f32")
        loaded.refresh()
    for weight in scorer.bag.weight, scorer.kept[1]:
        assert (weight.shape, weight.size(1), weight.device.type) == (model.bag.weight.shape, 2, "cpu")
    for use in uses:
        with pytest.raises(WeightError, match="has no weight"):
            use(scorer.bag.weight)
