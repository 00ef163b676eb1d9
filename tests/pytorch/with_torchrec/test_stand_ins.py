"""Wherever a script finds a fused table, it finds a moved one, which works or raises."""

import pytest
import torch
import torchrec
from fbgemm_gpu.split_embedding_configs import SparseType
from fbgemm_gpu.split_table_batched_embeddings_ops_training import BoundsCheckMode
from pair import Job, Model, assert_alike, assert_close, batches, new_rows, one_table, pair
from torch import nn
from torch.distributed.optim import _get_in_backward_optimizers
from torchrec.distributed.planner import EmbeddingShardingPlanner, ParameterConstraints, Topology

import embank

pytestmark = [pytest.mark.filterwarnings("ignore", "error::RuntimeWarning"), pytest.mark.usefixtures("alone")]


def test_a_schedule_on_the_parameters_own_optimizers_reaches_the_rows(client):
    def run(job):
        own = [it for it in _get_in_backward_optimizers(job.model) if it.param_groups]
        schedules = [torch.optim.lr_scheduler.ExponentialLR(it, 0.7) for it in own]
        for batch in batches(1, 6):
            for it in job.dense, *own:
                it.zero_grad()
            job.model(batch)[0].backward()
            for it in job.dense, *schedules:
                it.step()

    assert_alike(*pair(client), run)


def test_a_rate_that_is_set_by_a_groups_position_is_refused_before_a_step(client):
    job = Job(new_rows(client))
    before, job.optimizer.param_groups[0]["lr"] = job.weights(), 0.001
    with pytest.raises(ValueError, match="not by a group's position"):
        job.train(1)
    assert_close(job.weights(), before)


@pytest.mark.parametrize("collection", ["bags", "lists", "tags"])
def test_an_initialiser_that_walks_the_modules_meets_the_moved_tables(client, collection):
    sharded = Job(new_rows(client)).model.module.get_submodule(collection)
    with pytest.raises(embank.torch.WeightError, match="init_fn"):
        sharded.apply(lambda it: hasattr(it, "weight") and nn.init.normal_(it.weight))


@pytest.mark.parametrize(
    "wanted",
    [
        {"compute_kernels": ["dense"]},
        {"sharding_types": ["data_parallel"]},
        {"bounds_check_mode": BoundsCheckMode.FATAL},
        {"output_dtype": torchrec.DataType.FP16},
    ],
    ids=str,
)
def test_constraints_that_would_change_a_moved_tables_results_are_refused(client, wanted):
    planner = EmbeddingShardingPlanner(
        Topology(1, "cpu"), constraints={"ads": ParameterConstraints(**wanted)}
    )
    with pytest.raises(ValueError, match=r"'ads' cannot have .*constraints"):
        planner.plan(Model(), new_rows(client).sharders(fused_params={"output_dtype": SparseType.FP32}))


def test_a_reshard_is_refused_before_any_change(client):
    (job := Job(new_rows(client))).train(1)
    before, plan = job.weights(), job.model.plan.plan["bags"]
    with pytest.raises(ValueError, match="resharded"):
        job.model.module.bags.update_shards({"days": plan["days"]}, job.model._env, job.device)
    assert_close(job.weights(), before)


def test_a_pass_that_ends_at_the_output_is_no_step(client):
    ours, _ = one_table(client, fused={"learning_rate": 1.0}, init_fn=nn.init.zeros_)
    for _ in range(2):
        ours([1]).sum().backward()
        torch.autograd.grad((output := ours([1])).sum(), output)
    assert ours([1])[0, 0] == -2


def test_learned_weights_of_ids_are_refused(client):
    job, [batch] = Job(new_rows(client)), batches(1, 1)
    batch.weighted.weights().requires_grad_()
    with pytest.raises(ValueError, match="weights of ids that need a gradient"):
        job.model(batch)


def test_a_variable_batch_is_clipped_by_distinct_bags(client):
    def run(job):
        for batch in batches(1, 6, is_variable=True):
            job.model.module.tags(batch.weighted).values().sin().mean().backward()
        return job.weights()

    clipped = {"learning_rate": 0.5, "gradient_clipping": True, "max_gradient": 0.01}
    assert_close(*map(run, pair(client, rule=None, settings=clipped)))


def assign_twice(features):
    features._values = features._values * 7
    features._values = features._values % 5


@pytest.mark.parametrize("change", [assign_twice, lambda it: it.values().data.remainder_(5)])
def test_ids_that_change_after_their_move_to_the_device_are_read_again(client, change):
    def run(job):
        for batch in [it.to(job.device) for it in batches(1, 8)]:
            change(batch.features)
            job.optimizer.zero_grad()
            job.model(batch)[0].backward()
            job.optimizer.step()
        return job.weights()

    assert_close(*map(run, pair(client)))
