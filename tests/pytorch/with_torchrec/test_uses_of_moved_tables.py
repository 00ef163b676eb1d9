"""The cases of `test_uses.py`, for TorchRec's collections: sharded with some tables moved, or converted."""

import uuid
from contextlib import ExitStack
from functools import partial

import pytest
import torch
import torch.distributed as dist
import torchrec
from pair import CPU, META, is_large, on_ranks
from torch import nn
from torch.distributed.optim import _apply_optimizer_in_backward
from torchrec.distributed import DistributedModelParallel
from torchrec.distributed.planner import EmbeddingShardingPlanner, ParameterConstraints, Topology
from uses import assert_same_or_refused, by_programs, loaders

import embank
from embank.torch import RowsMismatch
from embank.torchrec import Rows


class Model(nn.Module):
    """It takes the `values()` of both collections whole. Only the first has large tables."""

    def __init__(self, rows=200, pooling="SUM", large="ae", small="bcd", is_weighted=False, device=META):
        super().__init__()

        def collection(names, rows, pooling):
            configs = [
                torchrec.EmbeddingBagConfig(rows, 4, it, pooling=torchrec.PoolingType[pooling])
                for it in names
            ]
            return torchrec.EmbeddingBagCollection(configs, is_weighted, device)

        torch.manual_seed(0)
        self.top = nn.Linear(20, 1)
        self.large, self.small = collection(large, rows, pooling), collection(small, 50, "SUM")

    def forward(self, ids, weights=None):
        lengths = torch.full((5 * ids.shape[1],), 2)
        features = torchrec.KeyedJaggedTensor(list("abcde"), ids.flatten(), weights, lengths)
        small = self.small(features)
        self.order = "".join(small.keys())
        return self.top(torch.cat([self.large(features).values(), small.values()], 1))


IDS = torch.randint(50, (5, 4, 2), generator=torch.Generator().manual_seed(0))
WEIGHTS = torch.linspace(0.5, 3, 40)


def sharded(client, unbounded=False, **changes):
    model, rows = (
        Model(**changes),
        Rows(client, is_large, init=embank.Normal(0, 0.1), if_exists="keep", unbounded=unbounded),
    )
    weights = [*model.large.parameters(), *model.small.parameters()]
    _apply_optimizer_in_backward(torch.optim.SGD, weights, {"lr": 0.5})
    sharders, constraints = rows.sharders(), {it: ParameterConstraints(["table_wise"]) for it in "abcde"}
    planner = EmbeddingShardingPlanner(Topology(dist.get_world_size(), "cpu"), constraints=constraints)
    plan = planner.collective_plan(model, sharders, dist.group.WORLD)
    return DistributedModelParallel(model, device=CPU, plan=plan, sharders=sharders), rows


def score_in_the_plans_order_with_any_weights(client, folder):
    model, _ = sharded(client)
    (model(IDS, WEIGHTS) - 1).square().mean().backward()
    embank.torch.publish(folder / "served", model, dtype="f32")
    assert model.module.order != "bcd"
    for changes in {}, {"large": "ea"}:
        embank.torch.load_version(folder / "served", scorer := Model(**changes))
        for inputs in (IDS, WEIGHTS), (IDS,):
            with torch.no_grad():
                torch.testing.assert_close(scorer(*inputs), model.eval()(*inputs))
    for changes, refusal in CHANGES[:2]:
        with pytest.raises(RowsMismatch, match=refusal):
            embank.torch.load_version(folder / "served", Model(**changes))


def test_a_scorer_pools_as_the_sharded_collections_did(cluster, tmp_path):
    on_ranks(2, score_in_the_plans_order_with_any_weights, cluster, tmp_path)


CHANGES = [
    ({"rows": 300}, "num_embeddings=300, saved as 200"),
    ({"pooling": "MEAN"}, "mode='mean', saved as 'sum'"),
    ({"large": "ea"}, "was saved after"),
]


def restore_and_fork(client, folder):
    def new(namespace, **changes):
        return sharded(stack.enter_context(embank.connect(client.address, namespace=namespace)), **changes)

    with ExitStack() as stack:
        new(own := f"uses{uuid.uuid4().hex}")[1].save(folder / "bounded")
        for changes, refusal in CHANGES:
            for load in (
                partial(new(own, **changes)[1].restore, strict=False),
                new(f"fork{uuid.uuid4().hex}", **changes)[1].warm_start,
            ):
                assert_same_or_refused(partial(load, folder / "bounded"), (), None, refusal=refusal)
        _, rows = new(own, unbounded=True)
        rows.restore(folder / "bounded")
        rows.save(folder / "unbounded")
        with pytest.raises(RowsMismatch, match="num_embeddings=200, saved as None"):
            new(own)[1].restore(folder / "unbounded")


def test_moved_tables_are_restored_or_forked_with_another_use_only_if_told(cluster, tmp_path):
    on_ranks(1, restore_and_fork, cluster, tmp_path)


@pytest.mark.parametrize(
    ("changes", "refusal"), [({}, None), *CHANGES, ({"is_weighted": True}, "is_weighted=True")], ids=str
)
def test_each_change_of_a_converted_collection_is_applied_or_refused(
    shared_client, tmp_path, changes, refusal
):
    def new(client, **changes):
        model = Model(device=CPU, **changes)
        include = lambda _, it: it.num_embeddings > 100  # noqa: E731
        return embank.torch.convert(model, client, include=include, if_exists="keep") if client else model

    address, namespace = shared_client.address, f"uses{uuid.uuid4().hex}"
    with embank.connect(address, namespace=namespace) as client:
        optimizer = embank.torch.Optimizer(model := new(client))
        model(IDS).sum().backward()
        optimizer.step()
        embank.torch.save(tmp_path / "save", {"model": model})
        embank.torch.publish(tmp_path / "served", model, dtype="f32")
        expected = model.eval()(IDS).detach()
    for name, load in loaders(partial(new, **changes), namespace, address, tmp_path).items():
        own = None if "large" in changes and name == "load_version" else refusal
        with ExitStack() as stack:
            assert_same_or_refused(partial(load, stack), (IDS,), expected, refusal=own)


class Jagged(nn.Module):
    def __init__(self, names):
        super().__init__()
        self.bags = torchrec.EmbeddingBagCollection([torchrec.EmbeddingBagConfig(50, 4, it) for it in names])

    def forward(self, features):
        return self.bags(features).values()


def test_an_export_takes_torchrecs_features_with_any_lengths(client, tmp_path):
    def features(*lengths):
        return torchrec.KeyedJaggedTensor(
            ["a", "b"], torch.arange(sum(lengths)), lengths=torch.tensor(lengths)
        )

    embank.torch.publish(tmp_path, model := embank.torch.convert(Jagged("ab"), client).eval(), dtype="f32")
    embank.torch.load_version(tmp_path, scorer := Jagged("ba"))
    (example := features(1, 3, 2, 2)).sync()
    score = by_programs(scorer, (example,), tmp_path)
    for lengths in (1, 3, 2, 2), (3, 3, 0, 2), (0, 0, 0, 4, 1, 7):
        torch.testing.assert_close(score(features(*lengths)), model(features(*lengths)))
