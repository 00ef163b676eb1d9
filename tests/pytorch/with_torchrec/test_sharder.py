"""With some of its tables on the cluster, a model trains as under plain TorchRec."""

from functools import partial

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from fbgemm_gpu.split_embedding_configs import EmbOptimType, SparseType
from fbgemm_gpu.split_table_batched_embeddings_ops_training import BoundsCheckMode, WeightDecayMode
from pair import (
    CPU,
    POOLED,
    TABLES,
    Job,
    Model,
    assert_alike,
    assert_close,
    batches,
    new_rows,
    on_ranks,
    one_table,
    pair,
)
from torch import nn
from torch.utils.checkpoint import checkpoint
from torchrec.distributed import DistributedModelParallel, TrainPipelineSparseDist, comm_ops
from torchrec.distributed.planner import EmbeddingShardingPlanner, Topology
from torchrec.modules.feature_processor_ import PositionWeightedModule
from torchrec.modules.fp_embedding_modules import FeatureProcessedEmbeddingBagCollection
from torchrec.optim import RowWiseAdagrad

import embank
from embank import _packed
from embank.torchrec import Rows, _inputs

pytestmark = pytest.mark.filterwarnings("ignore", "error::RuntimeWarning")

ADAGRAD = {"lr": 0.05, "eps": 1e-3}


def with_a_schedule_and_an_evaluation(job):
    schedule = torch.optim.lr_scheduler.LambdaLR(job.optimizer, lambda step: min(1, (step + 1) / 8))
    losses = job.train(1, after_step=schedule.step)
    job.model.eval()
    with torch.no_grad():
        losses += job.train(2)
    job.model.train()
    return losses + job.train(3, after_step=schedule.step)


def without_the_fused_optimizer(job):
    for step, batch in enumerate(batches(1, 9)):
        job.model(batch)[0].backward()
        if step % 3 == 2:
            job.dense.step()
            job.dense.zero_grad()


def with_dropped_batches(job):
    pipeline, losses = TrainPipelineSparseDist(job.model, job.optimizer, CPU), []
    for source in batches(1, 9), batches(2, 9):
        losses += [pipeline.progress(source) for _ in range(4)]
        pipeline.reset()
    return losses


def with_variable_batches(job):
    """On a CPU, TorchRec cannot pool them from tables of several kinds, and its sequences get no gradient."""
    outputs = []
    for batch in batches(1, 6, is_variable=True):
        lists, tags = job.model.module.lists(batch.features).wait(), job.model.module.tags(batch.weighted)
        outputs.append(
            [tags.values(), {key: (it.values(), it.lengths().long()) for key, it in lists.items()}]
        )
        tags.values().sin().mean().backward()
    return outputs, job.weights()


def check_rules(client, _folder):
    fused = {"optimizer": EmbOptimType.EXACT_ROWWISE_ADAGRAD, "learning_rate": 0.05, "eps": 1e-3}
    clipped = {"learning_rate": 0.5, "gradient_clipping": True, "max_gradient": 1e-3}
    rules = [(torch.optim.Adagrad, ADAGRAD), (RowWiseAdagrad, ADAGRAD), (None, fused), (None, clipped)]
    for rule, settings in (torch.optim.SGD, {"lr": 0.5}), *rules:
        assert_alike(*pair(client, rule=rule, settings=settings), with_a_schedule_and_an_evaluation)


def check_loops(client, _folder):
    assert_alike(*pair(client, rule=torch.optim.Adagrad, settings=ADAGRAD), without_the_fused_optimizer)
    assert_alike(*pair(client), with_dropped_batches)
    assert_close(*map(with_variable_batches, pair(client)))
    comm_ops.set_gradient_division(False)
    assert_alike(*pair(client), lambda it: it.train(1))


def check_a_nan_on_one_rank(client, _folder):
    job = Job(new_rows(client, include=None))
    job.train(1)
    before, [batch] = job.weights(), batches(2, 1)
    batch.labels[0] = torch.nan if dist.get_rank() == dist.get_world_size() - 1 else 0
    job.model(batch)[0].backward()
    with pytest.raises(ValueError, match="skipped the last backward pass"):
        job.optimizer.step()
    assert_close(job.weights(), before)
    assert_alike(Job().set_weights(before), job, lambda it: it.train(3, 20))


def check_an_evaluation_sees_held_gradients(client, _folder):
    job = Job(new_rows(client, staleness=embank.Staleness(slack=1)), RowWiseAdagrad, ADAGRAD)
    job.train(1, 40)
    job.model.eval()
    (plain := Job()).model.eval()
    with torch.no_grad():
        losses = job.train(2)
        plain.set_weights(job.weights())
        assert_close(losses, plain.train(2))


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize(
    "check", [check_rules, check_loops, check_a_nan_on_one_rank, check_an_evaluation_sees_held_gradients]
)
def test_it_trains_as_torchrec_does(cluster, tmp_path, check, ranks):
    on_ranks(ranks, check, cluster, tmp_path)


def test_outputs_come_in_the_order_of_the_configs(alone, client):
    job, [batch] = Job(new_rows(client)), batches(1, 1)
    (whole := Model(device=CPU)).load_state_dict(job.weights())
    found, expected = job.model.module.bags(batch.features), whole.bags(batch.features)
    assert found.keys() == expected.keys() == POOLED
    assert_close(found.values(), expected.values())
    assert list(job.model.module.lists(batch.features).keys()) == list(whole.lists(batch.features))


def test_a_model_with_all_its_tables_moved_trains_saves_and_moves_on_any_device(
    alone, client, device, tmp_path
):
    """It runs none of FBGEMM's kernels, so their build for CPUs will do."""
    plain, job = Model(device=CPU), Job(new_rows(client, include=None), device=device)
    job.rows.import_from(plain)
    job.model.load_state_dict(plain.state_dict())
    expected = []
    for batch in batches(1, 12):
        expected.append(plain(batch)[0])
        for (name, it), slope in zip(
            plain.named_parameters(), torch.autograd.grad(expected[-1], [*plain.parameters()]), strict=True
        ):
            it.data -= slope * (0.05 if name.startswith("top") else 0.5)
    job.rows.save(tmp_path)
    dcp.save(job.state, checkpoint_id=tmp_path)
    job.train(2)
    job.rows.restore(tmp_path)
    dcp.load(job.state, checkpoint_id=tmp_path)
    assert_close([it.cpu() for it in job.train(1, 12)], expected)
    assert_close(job.weights(), dict(plain.state_dict()))


def test_tables_of_a_hundred_billion_rows(alone, client):
    tables = {name: (10**11 if rows > 100 else rows, *rest) for name, (rows, *rest) in TABLES.items()}
    (job := Job(new_rows(client), tables=tables)).train(1)
    job.rows.drain()
    assert [client.table_stats(it.name)[1] > 0 for it in job.rows.tables] == [True] * 4


def test_a_pipelines_batches_are_announced_two_steps_ahead_and_copied_once(
    alone, client, device, monkeypatch
):
    steps, copies, announce, copy = [], [], _packed.announce, _inputs._copy
    monkeypatch.setattr(_packed, "announce", lambda *it: (steps.append(it[1]), announce(*it)))
    monkeypatch.setattr(_inputs, "_copy", lambda it: copies.append(it in _inputs._MOVES) or copy(it))
    Job(new_rows(client, include=None), device=device).train(1, 8)
    assert steps == [1] * 3 + [2] * 18
    assert embank.torch._device.is_host(device) or not any(copies), "ids came back from the device"


def test_a_loop_without_a_pipeline_may_prefetch_and_recompute(alone, client, monkeypatch):
    steps, announce = [], _packed.announce
    monkeypatch.setattr(_packed, "announce", lambda *it: (steps.append(it[1]), announce(*it)))

    def run(job):
        model = partial(checkpoint, job.model.module, use_reentrant=False) if job.rows else job.model.module
        for batch in embank.torch.prefetch(batches(1, 9), job.rows) if job.rows else batches(1, 9):
            job.optimizer.zero_grad()
            model(batch)[0].backward()
            job.optimizer.step()

    plain = Job()
    assert_alike(plain, Job(new_rows(client, include=None)).set_weights(plain.weights()), run)
    assert 2 in steps


def test_an_inputs_weights_count_as_in_a_sharded_collection_that_is_not_weighted(alone, client):
    plain, [batch] = Job(), batches(1, 1)
    ours = Job(new_rows(client, lambda it: it.name == "users")).set_weights(plain.weights())
    for features in batch.weighted, batch.features:
        assert_close(*(it.model.module.bags(features).to_dict() for it in (ours, plain)))
    with pytest.raises(ValueError, match="takes a mean"):
        Job(new_rows(client)).model.module.bags(batch.weighted)


def test_a_table_has_torchrecs_parameter_which_cannot_be_set(alone, client):
    plain, ours = pair(client)
    named = dict(ours.model.named_parameters())
    assert named.keys() == dict(plain.model.named_parameters()).keys()
    ours.train(1)
    nn.utils.clip_grad_norm_(ours.model.parameters(), 1)
    torch.optim.Adagrad(ours.model.parameters()).step()
    ours.model.zero_grad()
    with pytest.raises(embank.torch.WeightError, match="init_fn"):
        nn.init.xavier_uniform_(named["bags.embedding_bags.users.weight"])
    with pytest.raises(embank.torch.WeightError, match="init_fn"):
        ours.model.module.bags.reset_parameters()


L2 = {"optimizer": EmbOptimType.EXACT_ROWWISE_ADAGRAD, "weight_decay_mode": WeightDecayMode.L2}


@pytest.mark.parametrize(
    ("fused", "kind", "ids"),
    [
        (
            {"optimizer": EmbOptimType.ADAM, "beta1": 0.8},
            partial(torch.optim.SparseAdam, betas=(0.8, 0.999)),
            5,
        ),
        (L2 | {"weight_decay": 0.3}, partial(RowWiseAdagrad, weight_decay=0.3, eps=1e-8), 50),
    ],
)
def test_rules_that_fbgemm_has_only_on_gpus_follow_their_definitions(alone, client, fused, kind, ids):
    ours, _ = one_table(client, fused=fused)
    plain = nn.Embedding.from_pretrained(ours(range(50)).detach(), freeze=False, sparse=ids < 50)
    optimizer = kind(plain.parameters(), lr=0.01)
    for _ in range(20):
        batch = torch.randperm(50)[:ids]
        for it in ours, plain:
            it(batch).sin().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    assert_close(ours(range(50)), plain.weight)


def test_two_passes_may_follow_both_their_lookups(alone, client):
    ours, _ = one_table(client, fused={"learning_rate": 1.0}, init_fn=nn.init.zeros_)
    for loss in [ours([1]).sum(), ours([1, 2]).sum()]:
        loss.backward()
    assert ours([1, 2])[:, 0].tolist() == [-2, -1]


def test_first_values_follow_init_fn(alone, client):
    _, rows = one_table(client, 10**11, init_fn=partial(nn.init.normal_, mean=1, std=0.5))
    assert (rows.tables[0].init.mean, rows.tables[0].init.std) == (1, 0.5)
    vectors = torch.randn(50, 4)
    ours, _ = one_table(client, options={"if_exists": "replace"}, init_fn=lambda it: it.data.copy_(vectors))
    assert torch.equal(ours(range(50)), vectors)


def test_ids_beyond_the_table_and_the_outputs_type_are_as_in_fbgemm(alone, client):
    ours, _ = one_table(client, fused={"output_dtype": SparseType.BF16})
    with pytest.warns(RuntimeWarning, match="outside its 50 rows"):
        assert torch.equal(ours([50, 49, -2]), ours([0, 49, 0])) and ours([0]).dtype == torch.bfloat16
    with pytest.raises(IndexError, match="outside its 50 rows"):
        one_table(client, fused={"bounds_check_mode": BoundsCheckMode.FATAL})[0]([50])


def test_unbounded_tables_take_any_id_and_cannot_go_back(alone, client):
    ours, rows = one_table(client, options={"unbounded": True})
    ids = [0, 50, -1, 2**62]
    assert torch.equal(ours(ids), torch.from_numpy(rows.tables[0].read(torch.tensor(ids).numpy())[0]))
    with pytest.raises(ValueError, match="unbounded"), rows.exporting():
        pass


def test_training_on_from_an_earlier_runs_rows_is_refused(alone, client):
    ours, rows = one_table(client)
    ours([1]).sum().backward()
    rows.drain()
    with pytest.raises(embank.torch.RowsMismatch, match="trained before"):
        one_table(client)[0]([1])
    one_table(client, options={"if_exists": "keep"})[0]([1])


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"fused": {"optimizer": EmbOptimType.LAMB}}, "optimizer LAMB"),
        ({"fused": {"optimizer": EmbOptimType.ADAM, "weight_decay": 0.1}}, "decoupled"),
        ({"fused": L2 | {"weight_decay": 0.1, "weight_decay_mode": WeightDecayMode.DECOUPLE}}, "DECOUPLE"),
        ({"fused": {"max_norm": 1.0}}, "max_norm"),
        ({"rows": 10**11, "init_fn": nn.init.orthogonal_}, "init_fn"),
    ],
)
def test_what_the_cluster_cannot_follow_is_refused_at_once(alone, client, options, message):
    with pytest.raises(ValueError, match=f"{message}.*`include`"):
        one_table(client, **options)
    assert client.tables() == []


def test_a_table_inside_another_sharded_module_is_refused(alone, client):
    model = FeatureProcessedEmbeddingBagCollection(Model().tags, {"tag": PositionWeightedModule(4)})
    with pytest.raises(ValueError, match="FeatureProcessedEmbeddingBagCollection around it"):
        DistributedModelParallel(model, sharders=Rows(client).sharders())


def test_sharders_that_only_the_planner_has_are_asked_for(alone, client):
    plan = EmbeddingShardingPlanner(Topology(1, "cpu")).plan(model := Model(), Rows(client).sharders())
    with pytest.raises(ValueError, match="planner's sharders too"):
        DistributedModelParallel(model, plan=plan)
