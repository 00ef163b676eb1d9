"""Models of the real TorchRec, converted."""

import copy
from functools import partial

import pytest
import torch
import torchrec
from ddp_job import Contender
from torchrec.datasets.utils import Batch
from torchrec.models.dlrm import DLRM, DLRMTrain
from torchrec.optim import (
    CombinedOptimizer,
    GradientClipping,
    GradientClippingOptimizer,
    KeyedOptimizerWrapper,
)
from twins import ROWS, assert_close, assert_same_weights, loss_of, random_ids, spy_on

import embank
import embank.torch
from embank.torch import Optimizer, convert, prefetch
from harness.scoreboard import logits_of, small_job

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

# Two features share a table, and one feature is in two tables.
FEATURES = {"users": ["user"], "products": ["item", "seen"], "more": ["seen"]}
SAMPLES = 8


def configs(kind, rows=ROWS, features=FEATURES, **options):
    return [kind(rows, 4, name, feature_names=names, **options) for name, names in features.items()]


def random_features():
    lengths = torch.randint(4, (3 * SAMPLES,))
    ids = random_ids(int(lengths.sum()))
    return torchrec.KeyedJaggedTensor(["seen", "user", "item"], ids, torch.rand(len(ids)), lengths)


def assert_trains_alike(client, monkeypatch, plain, batches, loss):
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.5))
    lookups = spy_on(monkeypatch, "fetch")
    first = copy.deepcopy(plain)
    for each, loader in (plain, batches), (model, prefetch(batches, model)):
        optimizer = torch.optim.SGD(each.parameters(), 0.5)
        optimizer = optimizer if each is plain else Optimizer(each, dense=optimizer)
        for batch in loader:
            lookups.clear()
            optimizer.zero_grad()
            loss(each(batch)).backward()
            optimizer.step()
    assert len(lookups) == 1, "the last step's tables did not share an exchange"
    assert_same_weights(model, plain)
    assert not any(map(torch.equal, plain.parameters(), first.parameters()))


def test_dlrm(client, monkeypatch):
    features = {"users": ["user"], "products": ["item", "seen"]}
    tables = torchrec.EmbeddingBagCollection(configs(torchrec.EmbeddingBagConfig, features=features))
    plain = DLRMTrain(DLRM(tables, 3, [8, 4], [8, 1]))
    batches = [
        Batch(torch.rand(SAMPLES, 3), random_features(), torch.randint(2, (SAMPLES,))) for _ in range(30)
    ]
    assert_trains_alike(client, monkeypatch, plain, batches, lambda output: output[0])


@pytest.mark.parametrize("pooling", ["SUM", "MEAN", "weighted"])
def test_a_collection_of_bags(client, monkeypatch, pooling):
    kind = torchrec.PoolingType[pooling.replace("weighted", "SUM")]
    plain = torchrec.EmbeddingBagCollection(
        configs(torchrec.EmbeddingBagConfig, pooling=kind), pooling == "weighted"
    )
    batches = [random_features() for _ in range(30)]
    assert_trains_alike(client, monkeypatch, plain, batches, lambda pooled: loss_of(pooled.values()))


def test_a_collection_of_sequences(client, monkeypatch):
    plain = torchrec.EmbeddingCollection(configs(torchrec.EmbeddingConfig))
    batches = [random_features() for _ in range(30)]
    assert_trains_alike(
        client, monkeypatch, plain, batches, lambda it: loss_of(torch.cat([it[key].values() for key in it]))
    )


@pytest.mark.parametrize("is_wrapped", [True, False])
def test_torchrecs_clipping_over_combined_optimizers_reaches_the_rows(client, is_wrapped):
    plain = torchrec.EmbeddingBagCollection(configs(torchrec.EmbeddingBagConfig))
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.5))
    batches = [random_features() for _ in range(5)]
    for it in plain, model:
        first, *others = it.named_parameters()
        keyed = [
            KeyedOptimizerWrapper(dict(its), partial(torch.optim.SGD, lr=0.5)) for its in ([first], others)
        ]
        optimizers = [GradientClippingOptimizer(CombinedOptimizer(keyed), GradientClipping.NORM, 0.05)]
        if it is model:
            optimizers = [Optimizer(it, dense=optimizers[0])] if is_wrapped else [*optimizers, Optimizer(it)]
        for batch in batches:
            optimizers[0].zero_grad()
            loss_of(it(batch).values()).backward()
            for optimizer in optimizers:
                optimizer.step()
    assert_same_weights(model, plain)


def test_tables_on_the_meta_device_start_as_their_configs_say(client):
    tables = configs(torchrec.EmbeddingBagConfig, 10**12, weight_init_min=2.0, weight_init_max=2.0)
    model = convert(torchrec.EmbeddingBagCollection(tables, device=torch.device("meta")), client)
    features = random_features()
    assert_close(model(features)["user"], 2.0 * features["user"].lengths().unsqueeze(1).expand(-1, 4))


def test_a_converted_collection_can_be_traced(client):
    plain = torchrec.EmbeddingBagCollection(configs(torchrec.EmbeddingBagConfig))
    traced, features = torchrec.fx.symbolic_trace(convert(copy.deepcopy(plain), client)), random_features()
    assert_close(traced(features).values(), plain(features).values())


def test_tables_on_the_meta_device_follow_their_init_fn(client):
    tables = configs(torchrec.EmbeddingConfig, 10**12, init_fn=lambda it: torch.nn.init.normal_(it, 1, 0.5))
    convert(torchrec.EmbeddingCollection(tables, device=torch.device("meta")), client)
    assert [(it.init.mean, it.init.std) for it in client.tables()] == [(1, 0.5)] * 3


@pytest.mark.parametrize("is_root", [True, False])
@pytest.mark.parametrize("kind", ["EmbeddingBag", "Embedding"])
def test_sharding_a_converted_collection_is_refused(client, tmp_path, kind, is_root):
    tables = configs(getattr(torchrec, f"{kind}Config"))
    collection = getattr(torchrec, f"{kind}Collection")(tables, device=torch.device("meta"))
    model = collection if is_root else torch.nn.Sequential(collection)
    convert(model, client, include=lambda name, _: name.endswith("products"))
    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/store", rank=0, world_size=1)
    try:
        with pytest.raises(embank.torch.WeightError, match="DistributedModelParallel"):
            torchrec.distributed.DistributedModelParallel(model, device=torch.device("cpu"))
    finally:
        torch.distributed.destroy_process_group()
    assert collection in model.modules()


def test_embanks_own_collection_takes_a_real_jagged_tensor(client):
    plain = torchrec.EmbeddingBagCollection(
        configs(torchrec.EmbeddingBagConfig, features={"products": ["item", "seen"]})
    )
    client.import_table("products", plain.embedding_bags["products"].weight, optimizer=embank.Sgd(1.0))
    ours = embank.torch.EmbeddingBagCollection(dict.fromkeys(["item", "seen"], client.table("products")))
    for features in prefetch([random_features() for _ in range(4)], ours):
        assert_close(ours(features).values(), plain(features).values())


def test_a_loader_may_refill_one_batch_of_torchrec():
    def loader():
        for number in range(6):
            for tensor in features.values(), features.weights(), batch.labels:
                tensor.fill_(number)
            yield batch

    lengths = torch.tensor([1, 2])
    features = torchrec.KeyedJaggedTensor(["a", "b"], torch.arange(3), torch.ones(3), lengths)
    features.to_dict()  # It keeps these views of its ids.
    batch = Batch(torch.zeros(1, 2), features, torch.zeros(1))
    for number, found in enumerate(prefetch(loader(), {})):
        second = found.sparse_features.to_dict()["b"]
        assert [*second.values(), *second.weights(), *found.labels] == [number] * 5
        assert found.sparse_features.length_per_key_or_none() == [1, 2]
    assert number == 5


def test_the_scoreboards_all_to_all_trains_as_sharded_torchrec_does(tmp_path):
    job = small_job(tmp_path, "clicks", hosts=2, ranks=2)
    real, *ours = logits_of(
        job,
        [
            Contender("torchrec"),
            Contender("torchrec", hops=1),
            *(Contender("all-to-all", hops=it) for it in (1, 2)),
        ],
    )
    assert all((logits - real).norm() < 1e-4 * real.norm() for logits in ours)


@pytest.mark.parametrize(
    ("workload", "model"), [("clicks", "deepfm"), ("longtail", "deepfm"), ("ragged", "wide-and-deep")]
)
def test_the_scoreboards_forms_of_torchrec_train_alike(tmp_path, workload, model):
    job = small_job(tmp_path, workload, hosts=2, ranks=1, model=model, lr=0.0025)
    forms = [
        Contender("torchrec", "f32", 1),
        Contender("embank.torchrec", slack=0),
        Contender("torchrec", "int8", 1),
    ]
    with embank.local() as client:
        exact, *others = logits_of(job, [Contender("all-to-all", hops=1), *forms], client.address)
    errors = [(it - exact).norm() / exact.norm() for it in others]
    assert max(errors[:2]) < 1e-3 and 0 < errors[2] < 5e-2, errors
