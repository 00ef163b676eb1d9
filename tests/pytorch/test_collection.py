"""A collection computes what one `nn.EmbeddingBag` for each feature does."""

from dataclasses import dataclass

import pytest
import torch
from torch import Tensor
from torch.nn.functional import embedding_bag
from twins import assert_close, loss_of, random_ids, spy_on, weight_of

import embank
from embank.torch import EmbeddingBagCollection, Optimizer


@dataclass
class Jagged:
    """The part of TorchRec's KeyedJaggedTensor that a collection uses."""

    features: dict[str, tuple[Tensor, Tensor, Tensor]]

    def keys(self):
        return list(self.features)

    def values(self):
        return torch.cat([ids for ids, _, _ in self.features.values()])

    def lengths(self):
        ends = [(offsets, torch.tensor([len(ids)])) for ids, offsets, _ in self.features.values()]
        return torch.cat([offsets.diff(append=end) for offsets, end in ends]).int()

    def weights_or_none(self):
        return torch.cat([weights for _, _, weights in self.features.values()])


def random_feature(samples=5):
    lengths = torch.randint(4, (samples,))
    return random_ids(int(lengths.sum())), lengths.cumsum(0) - lengths, torch.rand(int(lengths.sum()))


@pytest.mark.parametrize("form", [dict, Jagged])
@pytest.mark.parametrize("weighted", [False, True])
def test_outputs_and_weights_match_pytorch(make_table, device, form, weighted):
    rule = embank.Adagrad(lr=0.05)
    users, items = make_table(dim=4, optimizer=rule), make_table(dim=8, optimizer=rule)
    shops = make_table(dim=8, optimizer=rule, init=embank.Normal(0, 0.5, seed=1))
    tables = {"item": items, "user": users, "shop": shops, "seen": items}
    modes = {"shop": "sum", "item": "sum", "user": "sum", "seen": "sum" if weighted else "mean"}
    ours = EmbeddingBagCollection(tables, mode=modes, is_weighted=weighted, device=device)
    weights = {table: weight_of(table).requires_grad_() for table in (users, items, shops)}
    optimizers = [Optimizer(ours), torch.optim.Adagrad(weights.values(), lr=0.05)]

    for _ in range(30):
        features = {name: random_feature() for name in ("seen", "unknown", "user", "item", "shop")}
        expected = {}
        for name, table in tables.items():
            ids, offsets, scales = features[name]
            options = {"mode": modes[name], "per_sample_weights": scales if weighted else None}
            expected[name] = embedding_bag(ids, weights[table], offsets, **options)
        if form is dict and not weighted:
            features = {name: feature[:2] for name, feature in features.items()}
        pooled = ours(form(features))
        assert (pooled.keys(), pooled.length_per_key()) == (["item", "user", "shop", "seen"], [8, 4, 8, 8])
        for name in tables:
            assert_close(pooled[name], expected[name])
        loss_of(pooled.values()).backward()
        loss_of(torch.cat(list(expected.values()), dim=1)).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    for table, weight in weights.items():
        assert_close(weight_of(table), weight)


def test_all_tables_are_looked_up_in_one_call(make_table, monkeypatch):
    first, second = make_table(), make_table()
    bags = EmbeddingBagCollection({"a": first, "b": second, "c": first})
    features = {"a": torch.tensor([1, 2]), "b": torch.tensor([[3, 4], [5, 5]]), "c": torch.tensor([2, 6])}
    calls = spy_on(monkeypatch, "fetch")
    bags.prefetch(features)
    assert_close(bags(features)["b"][1], 2 * weight_of(second)[5])
    assert calls == [[[1, 2, 6], [3, 4, 5]]]


@pytest.mark.parametrize(
    ("features", "message"),
    [
        ({"a": torch.tensor([1])}, "lacks the feature 'b'"),
        ({"a": torch.tensor([1]), "b": torch.tensor([1, 2])}, "number of samples"),
        ({"a": torch.tensor([1]), "b": (torch.tensor([1]), torch.tensor([2]))}, "offsets of 'b'"),
        ({"a": torch.tensor([1]), "b": (torch.tensor([1]), torch.tensor([0]), torch.ones(1))}, "is_weighted"),
    ],
)
def test_bad_input_names_the_feature(make_table, features, message):
    table = make_table()
    with pytest.raises(ValueError, match=message):
        EmbeddingBagCollection({"a": table, "b": table})(features)
