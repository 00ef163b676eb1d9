"""What must hold under both DDP and FSDP2."""

import pytest
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from scenarios.actions import ACTIONS, embanks_clip, roll_back_to_a_distributed_checkpoint, train_with
from scenarios.outcomes import each_of, refused
from scenarios.run import fsdp, with_a_huge_table

pytestmark = pytest.mark.several_ranks

WRAPPERS = {"DDP": DistributedDataParallel, "FSDP2": fsdp}
each_wrapper = each_of("wrapper", WRAPPERS)


@each_wrapper
def test_adagrad(run, wrapper):
    run.start(rule="adagrad", wrap=WRAPPERS[wrapper]).train()


@each_wrapper
def test_a_table_of_a_trillion_rows(run, wrapper):
    return run.start(rule="adagrad", model=with_a_huge_table(run), wrap=WRAPPERS[wrapper]).train(embanks_clip)


@each_wrapper
def test_embanks_clip_grad_norm(run, wrapper):
    return run.start(wrap=WRAPPERS[wrapper]).train(embanks_clip)


@each_of("wrapper", WRAPPERS, {"FSDP2": refused})
def test_pytorchs_clip_grad_norm(run, wrapper):
    return run.start(wrap=WRAPPERS[wrapper]).train(ACTIONS["clip_grad_norm_"])


@each_wrapper
@pytest.mark.parametrize(
    ("action", "place"), [("halve", "the loop"), ("halve", "step()"), ("assign .grad", "a pre-hook")]
)
def test_a_linear_action(run, wrapper, action, place):
    train_with(run, ACTIONS[action], place, wrap=WRAPPERS[wrapper])


@refused
@each_wrapper
@pytest.mark.parametrize(
    ("action", "place"),
    [("clip_grad_value_", "the loop"), ("log norms", "the loop"), ("log norms", "a pre-hook")],
)
def test_an_action_that_needs_the_other_ranks_parts(run, wrapper, action, place):
    return train_with(run, ACTIONS[action], place, wrap=WRAPPERS[wrapper])


@each_wrapper
def test_a_distributed_checkpoint(run, wrapper):
    roll_back_to_a_distributed_checkpoint(run, WRAPPERS[wrapper])


@each_of("way", ["broadcast", *WRAPPERS])
def test_share_parameters_after_unequal_steps(run, way):
    run.start(synchronous=False)
    for _ in range(1 + run.rank):
        run.step()
    if way == "broadcast":
        for parameter in run.model.parameters():
            dist.broadcast(parameter.data, 0)
    else:
        run.call = WRAPPERS[way](run.model)
