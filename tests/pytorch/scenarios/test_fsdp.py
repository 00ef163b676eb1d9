"""FSDP2's own settings and loops. To FSDP2, a table is a parameter in `ignored_params`."""

from inspect import signature

import pytest
import torch
from torch.distributed.checkpoint.state_dict import (
    StateDictOptions,
    get_model_state_dict,
    set_model_state_dict,
)
from torch.distributed.fsdp import FSDPModule, MixedPrecisionPolicy, fully_shard

from scenarios.actions import embanks_clip
from scenarios.outcomes import differs, needs_rows_in_the_state_dict
from scenarios.run import fsdp

pytestmark = pytest.mark.several_ranks


def needs(feature):
    is_there = hasattr(FSDPModule, feature) or feature in signature(fully_shard).parameters
    return pytest.mark.skipif(not is_there, reason=f"this version of PyTorch has no {feature}")


def test_bfloat16_with_a_unit_for_a_table(run):
    def wrap(model):
        policy = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
        fsdp(model.users, mp_policy=policy)
        return fsdp(model, mp_policy=policy)

    run.tolerance = 3e-3
    run.start(wrap=wrap).train()


@needs("set_force_sum_reduction_for_comms")
def test_a_divide_factor(run):
    run.start(wrap=fsdp).model.set_gradient_divide_factor(8)
    run.model.set_force_sum_reduction_for_comms(True)
    return run.train(embanks_clip)


@needs_rows_in_the_state_dict
def test_keep_a_gathered_state_dict_as_the_best(run):
    options = StateDictOptions(full_state_dict=True)
    best = get_model_state_dict(run.start(wrap=fsdp).model, options=options)
    run.train()
    run.all_is_well()
    set_model_state_dict(run.model, best, options=options)


@needs("set_force_sum_reduction_for_comms")
@pytest.mark.parametrize("units", [["top"], ["users", "items", "top"]])
def test_a_divide_factor_of_a_unit_that_has_only_tables(run, units):
    def wrap(model):
        for module in *map(model.get_submodule, units), model:
            fsdp(module).set_gradient_divide_factor(1)
            module.set_force_sum_reduction_for_comms(True)
        return model

    return run.start(wrap=wrap).train(embanks_clip)


def backward(run, syncs=True, reshards=True):
    run.model.set_requires_gradient_sync(syncs)
    run.model.set_reshard_after_backward(reshards)
    run.loss().backward()


@needs("finalize_backward")
def test_finalize_backward(run):
    run.start(wrap=fsdp).model.set_manual_backward_finalization(True)
    backward(run, syncs=False, reshards=False)
    run.model.set_requires_gradient_sync(True)
    run.model.finalize_backward()
    run.step()


# In the next two loops PyTorch itself treats an ignored parameter and a sharded one differently.
plain_tables = pytest.mark.parametrize(
    "tables", [pytest.param("ignored", marks=needs("ignored_params")), pytest.param("sharded", marks=differs)]
)


def start_beside(run, tables):
    def wrap(model):
        if tables == "ignored" and not run.is_converted:
            return fsdp(model, ignored_params={model.users.weight, model.items.weight})
        return fsdp(model)

    run.data.manual_seed(0)  # FSDP2 does not average an ignored gradient, so the ranks get equal data.
    run.start(wrap=wrap)


@plain_tables
def test_zero_grad_after_an_unsynchronised_pass(run, tables):
    start_beside(run, tables)
    backward(run, syncs=False)
    run.optimizers[0].zero_grad()
    backward(run)
    run.step()


@plain_tables
def test_a_step_while_gathered(run, tables):
    start_beside(run, tables)
    backward(run, reshards=False)
    run.step()
    run.optimizers[0].zero_grad()
    backward(run)
    run.step()
