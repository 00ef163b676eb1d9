"""What `resume` does for the parts of a job that rank 0's state dicts do not show."""

import shutil
from functools import partial

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import distribute_tensor
from twins import ROWS

import embank
from embank.torch import (
    Optimizer,
    RowsMismatch,
    accept_current_rows,
    convert,
    dense_parameters,
    restore_tables,
    resume,
    save,
    save_tables,
)

IDS = torch.arange(ROWS)


def start(client, prefix=""):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 4))
    return convert(model, client, optimizer=embank.Adagrad(0.1), prefix=prefix, if_exists="keep")


def train(model, optimizer):
    for _ in range(3):
        optimizer.zero_grad()
        (loss := model(IDS).square().mean()).backward()
        optimizer.step()
    optimizer.drain()
    return loss.item()


def keep_going_with_a_table_each(folder, table, rank):
    client = table.client
    for change in "trained on", "rolled back", "overwritten", "dropped", "not saved":
        model = start(client, prefix := f"{change}.{rank}.".replace(" ", "_"))
        train(model, optimizer := Optimizer(model))
        save(folder, {"model": model})
        train(model, optimizer)
        if change == "rolled back":
            resume(folder, {"model": model}, tables="roll back")
        optimizer.job.close()
        if rank and change == "overwritten":
            model[0].table.overwrite([0], torch.zeros(1, 4))
        if rank and change == "dropped":
            client.drop_table(model[0].table.name)
        dist.barrier()
        with embank.connect(client.address) as later:
            state = {"model": start(later, "other." if rank and change == "not saved" else prefix)}
            if change not in ("trained on", "rolled back"):
                with pytest.raises(RowsMismatch, match=r"\.1\.0|other\.0"):
                    resume(folder, state, tables="keep going")
                with accept_current_rows():
                    resume(folder, state, tables="keep going")
            else:
                resume(folder, state, tables="keep going")


def test_keeping_going_checks_the_tables_of_every_rank(client, tmp_path):
    on_ranks(2, partial(keep_going_with_a_table_each, tmp_path / "run"), client.table("unused", 1), tmp_path)


def keep_going_on_another_cluster(folder, address, table, rank):
    def model_on(client):
        return embank.torch.Embedding(client.table(f"of-{rank}", 4))

    optimizer = Optimizer(model := model_on(table.client))
    model(IDS + 10**9).sum().backward()
    optimizer.step()
    save(folder, {"model": model})
    with embank.connect(address) as other:
        if rank == 0:
            other.restore(folder / "tables")
        dist.barrier()
        resume(folder, {"model": model_on(other)}, tables="keep going")


def test_keeping_going_knows_every_ranks_rows_again_after_a_restore(client, tmp_path):
    with embank.local() as other:
        job = partial(keep_going_on_another_cluster, tmp_path / "run", other.address)
        on_ranks(2, job, client.table("unused", 1), tmp_path)


def keep_going_from_a_save_without_a_step(folder, address, table, rank):
    def model_on(client):
        return embank.torch.Embedding(client.table(f"of-{rank}", 4))

    optimizer = Optimizer(model := model_on(table.client))
    model(IDS + 10**9).sum().backward()
    optimizer.step()
    save(folder, {"model": model})
    for tables in "keep going", "roll back":
        Optimizer(model := model_on(table.client))
        resume(folder, {"model": model}, tables=tables)
        save(folder, {"model": model})
    with embank.connect(address) as other:
        if rank == 0:
            other.restore(folder / "tables")
        dist.barrier()
        resume(folder, {"model": model_on(other)}, tables="keep going")


def test_and_also_if_the_save_came_right_after_a_resume(client, tmp_path):
    with embank.local() as other:
        job = partial(keep_going_from_a_save_without_a_step, tmp_path / "run", other.address)
        on_ranks(2, job, client.table("unused", 1), tmp_path)


class Choosy:
    """Loads only the keys that its model had at first."""

    def __init__(self, model):
        self.model, self.state_dict, self.keys = model, model.state_dict, set(model.state_dict())

    def load_state_dict(self, state):
        self.model.load_state_dict({key: it for key, it in state.items() if key in self.keys}, strict=False)


class Accepting(Choosy):
    def load_state_dict(self, state):
        with accept_current_rows():
            super().load_state_dict(state)


def test_keeping_going_checks_a_table_that_an_objects_load_passes_by(client, tmp_path):
    trainer = Choosy(model := start(client))
    train(model, Optimizer(model))
    save(tmp_path, {"trainer": trainer})
    resume(tmp_path, {"trainer": trainer}, tables="keep going")
    with embank.local() as empty:
        with pytest.raises(RowsMismatch, match="the save belongs with"):
            resume(tmp_path, {"trainer": Choosy(model := start(empty))}, tables="keep going")
        resume(tmp_path, {"trainer": Accepting(model)}, tables="keep going")


def test_a_teachers_table_of_the_same_name_does_not_stand_in_for_it(client, tmp_path):
    with embank.local() as other:
        teacher = Choosy(start(other).requires_grad_(False))
        teacher.load_state_dict = teacher.model.load_state_dict
        Optimizer(teacher.model)  # It is frozen, so it still is no part of the save.

        def state_on(cluster):
            return {
                "first": start(cluster, "first.").requires_grad_(False),
                "teacher": teacher,
                "student": Choosy(start(cluster)),
            }

        train(model := (state := state_on(client))["student"].model, Optimizer(model))
        save(tmp_path, state)
        resume(tmp_path, state, tables="keep going")
        client.drop_table(model[0].table.name)
        with pytest.raises(RowsMismatch, match="the save belongs with"):
            resume(tmp_path, state | {"student": Choosy(start(client))}, tables="keep going")


def test_keeping_going_refuses_disks_that_are_older_than_the_save(tmp_path):
    with embank.local(tmp_path / "new") as client:
        train(model := start(client), Optimizer(model))
    shutil.copytree(tmp_path / "new", tmp_path / "old", ignore=shutil.ignore_patterns("room"))
    with embank.local(tmp_path / "new") as client:
        model = start(client)
        model[0].table.update([ROWS - 1], torch.ones(1, 4))  # It is not among the rows that are sampled.
        save(tmp_path / "run", {"model": model})
    with embank.local(tmp_path / "old") as client, pytest.raises(RowsMismatch, match="roll back"):
        resume(tmp_path / "run", {"model": start(client)}, tables="keep going")


class Momentum(torch.optim.Optimizer):
    """An optimizer of the user's own, which may keep its state whole."""

    def __init__(self, parameters, lr, is_whole):
        super().__init__(parameters, {"lr": lr})
        self.is_whole = is_whole

    @torch.no_grad()
    def step(self, closure=None):
        for it in self.param_groups[0]["params"]:
            gradient = it.grad.full_tensor() if self.is_whole else it.grad
            momentum = self.state[it].setdefault("momentum", torch.zeros_like(gradient)).add_(gradient)
            if self.is_whole:
                momentum = distribute_tensor(momentum, it.device_mesh, it.placements)
            it.sub_(momentum, alpha=self.defaults["lr"])


class Trainer:
    def __init__(self, client, kind, parameters=dense_parameters, prefix=""):
        self.model = fully_shard(start(client, prefix))
        self.optimizer = Optimizer(self.model, dense=kind(parameters(self.model), 0.1))

    def state_dict(self):
        return {"model": self.model.state_dict(), "optimizer": self.optimizer.state_dict()}

    def load_state_dict(self, state):
        self.model.load_state_dict(state["model"])
        self.optimizer.load_state_dict(state["optimizer"])


def resume_a_sharded_trainer(folder, table, _rank):
    for kind in (
        (torch.optim.Adam, nn.Module.parameters),
        (torch.optim.Adam, dense_parameters),
        (partial(Momentum, is_whole=False), dense_parameters),
        (partial(Momentum, is_whole=True), dense_parameters),
    ):
        first = Trainer(table.client, *kind)
        train(first.model, first.optimizer)
        save(folder, {"trainer": first})
        expected, later = train(first.model, first.optimizer), Trainer(table.client, *kind)
        for _ in range(2):
            resume(folder, {"trainer": later}, tables="roll back")
            assert train(later.model, later.optimizer) == pytest.approx(expected, rel=1e-5)


def test_an_optimizer_inside_an_object_gets_its_state_sharded(client, tmp_path):
    on_ranks(3, partial(resume_a_sharded_trainer, tmp_path / "run"), client.table("unused", 1), tmp_path)


def resume_two_sharded_trainers(folder, table, _rank):
    def trainers():
        return {
            str(it): Trainer(table.client, partial(Momentum, is_whole=it), prefix=f"{it}.") for it in (0, 1)
        }

    def losses(trainers):
        return [train(it.model, it.optimizer) for it in trainers.values()]

    losses(first := trainers())
    save(folder, first)
    expected = losses(first)
    resume(folder, later := trainers(), tables="roll back")
    assert losses(later) == pytest.approx(expected, rel=1e-5)


def test_two_optimizers_may_keep_state_of_one_name_whole_and_sharded(client, tmp_path):
    on_ranks(2, partial(resume_two_sharded_trainers, tmp_path / "run"), client.table("unused", 1), tmp_path)


def test_a_state_dict_loads_after_a_restore_if_only_the_rows_were_trained(client, tmp_path):
    optimizer = Optimizer(model := start(client))
    train(model, optimizer)
    tables, state, expected = save_tables(model, tmp_path), model.state_dict(), model(IDS)
    train(model, optimizer)
    restore_tables(model, tables)
    model.load_state_dict(state)
    assert torch.equal(model(IDS), expected)
