"""State dicts, copies of a model, saves and roll-backs."""

import copy
import io
from types import SimpleNamespace

import safetensors.torch
import torch
from torch import nn
from torch.distributed.checkpoint.state_dict import get_model_state_dict, set_model_state_dict

import embank
from embank.torch import restore_tables, save_tables
from harness import age_all_rows, wait_until
from scenarios.actions import roll_back_to_a_distributed_checkpoint, save_train_and_roll_back
from scenarios.outcomes import (
    differs_and_warns,
    each_of,
    needs_rows_in_the_state_dict,
    needs_small_tables,
    raises,
)
from scenarios.run import ALL_IDS, DIM, Model


def pickled(value):
    torch.save(value, file := io.BytesIO())
    return io.BytesIO(file.getvalue())


@needs_rows_in_the_state_dict
def test_keep_the_best_model(run):
    run.start().train()
    best = copy.deepcopy(run.model.state_dict())
    run.train()
    run.all_is_well()
    run.model.load_state_dict(best)
    run.train()


def test_load_an_uncopied_state_dict(run):
    state = run.start().model.state_dict()
    run.train()
    run.model.load_state_dict(state)


@raises(embank.torch.RowsMismatch)
def test_an_uncopied_state_dict_after_to(run):
    state = run.start().model.state_dict()
    run.model.double().float()
    run.train()
    run.all_is_well()
    run.model.load_state_dict(state)


def test_an_uncopied_state_dict_after_a_restore(run):
    run.start(lambda all: torch.optim.SGD(all[:2], 0.1)).train()
    if run.is_converted:
        tables, state = save_tables(run.model, run.folder), run.model.state_dict()
        run.train()
        restore_tables(run.model, tables)
        run.model.load_state_dict(state)


def test_save_and_load_state_dicts_of_unchanged_rows(run):
    run.start(rule="adagrad").train()
    file = pickled([run.model.state_dict(), run.optimizers[0].state_dict()])
    run.optimize()
    for part, state in zip([run.model, *run.optimizers], torch.load(file), strict=True):
        part.load_state_dict(state)
    run.train()


@needs_small_tables
def test_average_two_state_dicts(run):
    first = {key: it.cpu().clone() for key, it in run.start().model.state_dict().items()}
    run.train()
    run.all_is_well()
    run.model.load_state_dict({key: (it + first[key]) / 2 for key, it in run.model.state_dict().items()})


@needs_small_tables
def test_a_plain_model_is_assigned_the_state_dict(run):
    twin = Model(seed=1)
    twin.load_state_dict(run.start().model.state_dict(), assign=True)
    return twin(ALL_IDS).detach()


@needs_small_tables
def test_safetensors(run):
    state = run.start().model.state_dict()
    run.train()
    run.all_is_well()
    return safetensors.torch.load(safetensors.torch.save(state))["users.weight"]


@needs_rows_in_the_state_dict
def test_copy_in_another_runs_parameters(run):
    file = pickled([it.detach() for it in run.convert(Model(seed=1)).parameters()])
    for parameter, saved in zip(run.start().model.parameters(), torch.load(file), strict=True):
        parameter.data.copy_(saved)


@needs_small_tables
def test_a_deep_copy_keeps_its_rows(run):
    twin = copy.deepcopy(run.start().model)
    run.train()
    return twin(ALL_IDS).detach()


@needs_small_tables
def test_an_averaged_model(run):
    average = torch.optim.swa_utils.AveragedModel(run.start().model)
    run.train(lambda run: average.update_parameters(run.model))
    return average(ALL_IDS).detach()


@differs_and_warns
def test_a_pickled_model_keeps_its_rows(run):
    file = pickled(run.start().model)
    run.train()
    run.all_is_well()
    return torch.load(file, weights_only=False)(ALL_IDS).detach()


def test_save_and_roll_back(run):
    run.start(rule="adagrad").train()
    save_train_and_roll_back(run)
    run.train()


def test_a_distributed_checkpoint(run):
    roll_back_to_a_distributed_checkpoint(run)


@needs_rows_in_the_state_dict
@each_of("tables", ["roll back", "keep going"])
def test_a_state_dict_that_is_taken_during_resume(run, tables):
    best = {}

    def keep(*_):
        best.update(copy.deepcopy(run.model.state_dict()))

    run.start().train()
    if run.is_converted:
        state = {"model": run.model, "stopper": SimpleNamespace(state_dict=dict, load_state_dict=keep)}
        embank.torch.save(run.folder, state)
        embank.torch.resume(run.folder, state, tables=tables)
    else:
        keep()
    run.train()
    run.all_is_well()
    run.model.load_state_dict(best)


def test_set_state_dict_of_a_restored_table_whose_rows_expire(run):
    run.start()
    if not run.is_converted:
        return
    model = run.convert(nn.Sequential(nn.Embedding(4, 64)), "other")
    optimizer, name = embank.torch.Optimizer(model), model[0].table.name
    model(torch.tensor([1, 2**40])).sum().backward()
    optimizer.step()
    age_all_rows(run.client, name)
    saved = save_tables(model, run.folder)
    state = copy.deepcopy(get_model_state_dict(model))
    optimizer.zero_grad()
    model(torch.tensor([1])).sum().backward()
    optimizer.step()
    restore_tables(model, saved)
    run.client.table(name, retention=embank.Retention(ttl=1))
    wait_until(lambda: run.client.table_stats(name)[0] == 0, "the rows have expired")
    set_model_state_dict(model, state)


def test_two_workers_roll_back_one_after_the_other(run):
    run.start(order=None)
    if run.is_converted:
        saved = save_tables(run.model, run.folder)
        run.model.users.table.update([1], [[1.0] * DIM])
        run.client.flush()
        restore_tables(run.model, saved)
        with embank.connect(run.client.address) as other:
            restore_tables(
                embank.torch.convert(Model(), other, prefix=run.place.prefix, if_exists="keep"), saved
            )
    run.optimize()
    run.train()
