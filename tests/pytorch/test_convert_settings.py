"""What a model says about a table is followed, refused or warned of. See also `with_torchrec/`."""

import copy
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.distributed.optim import _apply_optimizer_in_backward

import embank
from embank.torch import convert, revert

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

HUGE, DIM = 10**12, 8


class Collection(nn.Module):
    """What `convert` sees of TorchRec's `EmbeddingBagCollection`."""

    def __init__(self, init_fn, rows=HUGE, device="meta", **config):
        super().__init__()
        self.embedding_bags = nn.ModuleDict({"ads": nn.EmbeddingBag(rows, DIM, device=device)})
        self.embedding_bag_configs = lambda: [SimpleNamespace(name="ads", init_fn=init_fn, **config)]


class OwnReset(nn.Embedding):
    def __init__(self, init_fn, rows=HUGE):
        vars(self)["init_fn"] = init_fn
        super().__init__(rows, DIM, padding_idx=3, device="meta")

    def reset_parameters(self):
        self.init_fn(self.weight)
        self._fill_padding_idx_with_zero()


FILLS = {
    "normal": partial(nn.init.normal_, mean=2.0, std=0.5),
    "standard normal": nn.init.normal_,
    "uniform": lambda weight: weight.data.uniform_(-3),
    "xavier": nn.init.xavier_uniform_,
    "kaiming": nn.init.kaiming_normal_,
    "constant": partial(nn.init.constant_, val=0.25),
    "zeros": nn.init.zeros_,
    "the last of two": lambda weight: weight.data.normal_().uniform_(4, 5),
}
OTHER_FILLS = {
    "truncated": nn.init.trunc_normal_,
    "scaled": lambda weight: weight.data.normal_().mul_(0.1),
    "a column": lambda weight: weight.data.normal_()[:, 0].zero_(),
    "a row": lambda weight: weight.data.normal_()[0].zero_(),
    "a copy": lambda weight: weight.data.copy_(torch.randn_like(weight)),
}


@pytest.mark.parametrize("kind", [Collection, OwnReset])
@pytest.mark.parametrize("fill", FILLS)
def test_rows_on_the_meta_device_start_as_the_model_would_fill_them(shared_client, name, kind, fill):
    model = convert(kind(FILLS[fill], rows=5000), shared_client, prefix=name)
    [table] = [it.table for it in model.modules() if hasattr(it, "table")]
    found, expected = table.read(np.arange(5000))[0], FILLS[fill](torch.empty(5000, DIM)).numpy()
    shares = [0.05, 0.25, 0.5, 0.75, 0.95]
    np.testing.assert_allclose(
        *(np.quantile(it, shares) for it in (found, expected)), atol=expected.std() / 10
    )


@pytest.mark.parametrize("kind", [Collection, OwnReset])
def test_a_fill_that_a_table_cannot_follow_needs_an_init(client, kind):
    for fill in OTHER_FILLS.values():
        with pytest.raises(ValueError, match=r"(init_fn|reset_parameters) of the embedding"):
            convert(kind(fill), client)
    assert client.tables() == []
    convert(kind(nn.init.trunc_normal_), client, init=embank.Zeros())
    assert client.tables()[0].init == embank.Zeros()


@pytest.mark.parametrize("fill", [nn.init.trunc_normal_, lambda weight: weight.numpy().fill(1)])
def test_any_fill_will_do_for_weights_that_are_imported(client, fill):
    model = Collection(fill, rows=5, device="cpu")
    weight = model.embedding_bags.ads.weight.detach().clone()
    assert torch.equal(convert(model, client).embedding_bags.ads.weight, weight)


def test_a_model_on_the_meta_device_takes_over_its_imported_table(client):
    client.import_table("embedding_bags.ads", np.ones((100, DIM), np.float32), optimizer=embank.Sgd(0.1))
    with pytest.warns(RuntimeWarning, match="new rows start from"):
        model = convert(Collection(nn.init.xavier_uniform_), client, if_exists="keep")
    assert model.embedding_bags.ads(torch.tensor([[7]])).tolist() == [[1] * DIM]
    convert(Collection(nn.init.xavier_uniform_), client, if_exists="keep", init=client.tables()[0].init)
    with pytest.raises(embank.TableMismatch):
        convert(Collection(nn.init.xavier_uniform_), client, if_exists="keep", init=embank.Uniform(0, 1))
    with pytest.warns(RuntimeWarning, match="new rows start from"):
        convert(Collection(nn.init.ones_, 100, "cpu"), client, if_exists="keep", init=embank.Uniform(0, 1))


def test_a_restart_finds_its_own_init_without_a_warning(client):
    for _ in range(2):
        convert(Collection(nn.init.xavier_uniform_), client, if_exists="keep")
    assert client.tables()[0].init.high == pytest.approx((6 / HUGE) ** 0.5)


def test_another_tables_rows_are_taken_only_as_a_copy(client):
    trained = convert(nn.Embedding(5, DIM), client).weight
    with pytest.raises(ValueError, match=r"weight of the table 'embedding'.*clone\(\)"):
        convert(nn.Embedding.from_pretrained(trained.data), client, prefix="next.")
    module = convert(nn.Embedding.from_pretrained(trained.detach().clone()), client, prefix="next.")
    assert torch.equal(module.weight, trained)


def test_an_eviction_policy_is_warned_of(client):
    with pytest.warns(RuntimeWarning, match="Retention"):
        convert(Collection(nn.init.zeros_, virtual_table_eviction_policy=object()), client)


@pytest.mark.parametrize("kind", [torch.optim.SGD, torch.optim.Adagrad])
def test_each_tables_optimizer_in_backward_is_followed(client, kind):
    plain = nn.ModuleList([nn.Embedding(5, DIM), nn.Embedding(5, DIM)])
    model, first = copy.deepcopy(plain), plain[0].weight.clone()
    for each in plain, model:
        for module, rate in zip(each, (0.1, 0.3), strict=True):
            _apply_optimizer_in_backward(kind, module.parameters(), {"lr": rate})
    optimizer = embank.torch.Optimizer(convert(model, client))

    def backward(each):
        sum(it(torch.tensor([1, 2, 2])).square().sum() for it in each).backward()

    for _ in range(3):
        backward(plain), backward(model), optimizer.step()
    assert not torch.equal(plain[0].weight, first)
    torch.testing.assert_close([it.weight.detach().clone() for it in model], [it.weight for it in plain])
    backward(model)
    with pytest.raises(RuntimeError, match="in_backward"):  # PyTorch would step again, and not accumulate.
        backward(model)


@pytest.mark.parametrize(
    ("kind", "options", "rule"),
    [
        (torch.optim.SGD, {"momentum": 0.9}, None),
        (torch.optim.Adagrad, {"weight_decay": 0.1}, None),
        (torch.optim.Adam, {}, None),
        (torch.optim.SGD, {}, embank.Sgd(1.0)),
    ],
)
def test_any_other_optimizer_in_backward_is_refused(client, kind, options, rule):
    module = nn.Embedding(5, DIM)
    _apply_optimizer_in_backward(kind, module.parameters(), {"lr": 15.0} | options)
    with pytest.raises(ValueError, match=f"{kind.__name__} from apply_optimizer_in_backward"):
        convert(module, client, optimizer=rule)
    assert client.tables() == []


def test_a_table_that_is_replaced_after_convert_is_warned_of(client):
    model = convert(nn.Sequential(*(nn.Embedding(5, DIM) for _ in range(4))), client)
    model[0] = nn.Sequential(model[0])
    revert(model[1])
    model[1] = model[3]
    model[3] = nn.Identity()
    with pytest.warns(RuntimeWarning, match=r"\['2'\]"):
        model[2] = nn.Embedding(5, DIM)
