"""However a script wraps the fused optimizer, the cluster's tables are in its exports and its loads."""

import pytest
import torch.distributed.checkpoint as dcp
from pair import Job, assert_close, new_rows, on_ranks
from torchrec.optim import CombinedOptimizer, GradientClippingOptimizer, RowWiseAdagrad
from torchrec.optim.warmup import WarmupOptimizer, WarmupStage

WRAPPERS = {
    "warm-up": lambda it: WarmupOptimizer(it, [WarmupStage(max_iters=4, value=0.1)], lr=0.05),
    "clipping": GradientClippingOptimizer,
}


def wrapped(rows, wrapper):
    job = Job(rows, RowWiseAdagrad, {"lr": 0.05, "eps": 1e-3})
    job.optimizer = CombinedOptimizer([WRAPPERS[wrapper](job.model.fused_optimizer), job.dense])
    job.state["optimizer"] = job.optimizer
    job.train(1)
    return job


def check_export(client, folder, wrapper):
    ours, plain = wrapped(new_rows(client), wrapper), wrapped(None, wrapper)
    with ours.rows.exporting():
        dcp.save(ours.state, checkpoint_id=folder / "out")
    dcp.load(plain.state, checkpoint_id=folder / "out")
    assert_close((plain.train(2), plain.weights()), (ours.train(2), ours.weights()))


def check_resume(client, folder, wrapper):
    job = wrapped(new_rows(client), wrapper)
    job.rows.save(folder / "run")
    dcp.save(job.state, checkpoint_id=folder / "run")
    expected = job.train(2), job.weights()
    job.rows.restore(folder / "run")
    dcp.load(job.state, checkpoint_id=folder / "run")
    assert_close((job.train(2), job.weights()), expected)


@pytest.mark.parametrize("wrapper", WRAPPERS)
@pytest.mark.parametrize("check", [check_export, check_resume])
def test_a_wrapped_optimizer_has_the_rows_state(cluster, tmp_path, check, wrapper):
    on_ranks(1, check, cluster, tmp_path, wrapper)
