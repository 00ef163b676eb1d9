"""Under `"skip ahead"` no batch reaches the rows twice, and none is passed over that the old job has not had.

Each batch has an id of its own, whose row counts how often it was trained on.
"""

import os
import random
import signal
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from counters import IDS, Counting, counters, counts, program
from ranks import on_ranks, spawn
from torch import nn
from torch.distributed.algorithms.join import Join

import embank
from embank.torch import Optimizer, prefetch, resume, save

pytestmark = pytest.mark.filterwarnings("ignore:staleness may have hurt")

DAY, DAYS = 24, 5


def counting(client, name="batches"):
    return embank.torch.Embedding(client.table(name, 1, optimizer=embank.Sgd(1.0), init=embank.Zeros()))


def trainings(client, batches):
    return client.table("batches").read(np.arange(batches))[0][:, 0].round().tolist()


class Day:
    """Deals a day's batches to the ranks in turn."""

    def __init__(self, day, rank=0, ranks=1, length=DAY):
        self.place, self.rank, self.ranks, self.length = {"day": day, "at": 0}, rank, ranks, length

    def __iter__(self):
        while self.place["at"] + self.ranks <= self.length:
            self.place["at"] += self.ranks
            yield torch.tensor([self.place["day"] * self.length + self.place["at"] - self.ranks + self.rank])

    def state_dict(self):
        return self.place

    def load_state_dict(self, state):
        self.place = dict(state)


@dataclass
class Plan:
    group: int = 1
    """The batches of a step. Nobody tells `prefetch`."""
    stop: int | None = None
    """Each day's loop breaks after so many."""
    has_new_loaders: bool = False
    depth: int = 2
    evaluates: bool = False
    overflows: int = 10**9
    """The batches whose numbers are multiples of this have no gradient."""
    makes_optimizer_late: bool = False

    @staticmethod
    def draw(dice):
        flags = (dice.random() < 0.5 for _ in range(3))
        group, stop, depth = dice.choice([1, 1, 2, 3]), dice.choice([None, 12, 18]), dice.choice([0, 1, 2])
        return Plan(group, stop, next(flags), depth, next(flags), dice.choice([5, 10**9]), next(flags))

    def batches(self):
        return [it for it in range(DAY * DAYS) if it % DAY < (self.stop or DAY)]


def live(_process, address, folder, plan, saves, end, drains):
    """Saves after the batches in `saves`, and is killed at `end`. It logs each batch that it gets."""
    with embank.connect(address) as client, open(folder / "log", "a", buffering=1) as log:
        model = nn.ModuleDict({"all": counting(client), "rare": counting(client, "rare")})
        optimizer = None if plan.makes_optimizer_late else Optimizer(model)
        wrap = partial(prefetch, inputs=model, depth=plan.depth, after_stop="restart")
        state = {"model": model, "batches": wrap(loader := Day(0))}
        saved = resume(folder / "run", state, tables="skip ahead")
        optimizer = optimizer or Optimizer(model, rows_state="keep")
        if not saved:
            save(folder / "run", state, tables=False)
        for day in range(loader.place["day"], DAYS):
            if day != loader.place["day"] and plan.has_new_loaders:
                state["batches"] = wrap(loader := Day(day))
            elif day != loader.place["day"]:
                loader.place = {"day": day, "at": 0}
            for ids in state["batches"]:
                if (number := int(ids)) >= end:
                    optimizer.drain() if drains else None
                    os.kill(os.getpid(), signal.SIGKILL)
                if number % DAY >= (plan.stop or DAY):  # It has resumed just after a day's last batch.
                    break
                print(number, file=log)
                if (number + 1) % plan.overflows:
                    loss = model["all"](ids).sum() + model["rare"](ids[: number % 7 == 0]).sum()
                    (-loss).backward()
                if (number + 1) % plan.group == 0:
                    optimizer.step()
                    optimizer.zero_grad()
                    if number in saves:
                        save(folder / "run", state, tables=False)
                if number % DAY + 1 == plan.stop:
                    break
            with torch.no_grad():
                for ids in wrap(Day(0, length=3)) if plan.evaluates else ():
                    model["all"](ids)
        optimizer.drain()


def lives(client, folder, plan, all_lives):
    """Returns the batches that each life has had."""
    had = []
    for saves, end, drains in [*all_lives, ((), 10**9, True)]:
        (folder / "log").write_text("")
        try:
            spawn(live, (client.address, folder, plan, saves, end, drains), 1)
        except torch.multiprocessing.ProcessExitedException as error:
            assert error.exit_code == -signal.SIGKILL
        had.append([int(it) for it in (folder / "log").read_text().split()])
    return had


PLANS = {
    "accumulates": Plan(group=3),
    "has a new loader each day": Plan(has_new_loaders=True, evaluates=True),
    "ends its epochs by break": Plan(stop=12),
    "does all that and reads nothing ahead": Plan(2, 18, True, 0, True),
}


@pytest.mark.parametrize("plan", PLANS)
def test_each_batch_is_trained_once_in_a_program_that(client, tmp_path, plan):
    lives(client, tmp_path, plan := PLANS[plan], [({5}, 2 * DAY + 6, True)])
    assert trainings(client, DAY * DAYS) == [it in plan.batches() for it in range(DAY * DAYS)]


@pytest.mark.parametrize("seed", range(int(os.environ.get("EMBANK_TEST_SEEDS", 12))))
def test_random_programs_and_kills(client, tmp_path, seed):
    plan = Plan.draw(dice := random.Random(seed))
    wanted, ends = plan.batches(), sorted(dice.sample(plan.batches(), 4))
    all_lives = [(set(dice.sample(wanted, dice.choice([0, 3, 20]))), it, dice.random() < 0.6) for it in ends]
    had, found = lives(client, tmp_path, plan, all_lives), trainings(client, DAY * DAYS)
    assert max(found) == 1, plan
    assert {it for its in had for it in its} == set(wanted), plan
    # Only a kill without a drain loses gradients: those that the cache held.
    lost = {it for its, (*_, drains) in zip(had, all_lives, strict=False) if not drains for it in its}
    assert all(found[it] for it in wanted if it not in lost and (it + 1) % plan.overflows), plan


def test_a_new_loader_that_could_not_take_the_skip_over_raises_before_its_step(client, tmp_path):
    with suppress(torch.multiprocessing.ProcessExitedException):
        spawn(live, (client.address, tmp_path, Plan(has_new_loaders=True), (), DAY + 5, True), 1)
    model = nn.ModuleDict({"all": counting(client), "rare": counting(client, "rare")})
    optimizer, batches = Optimizer(model), prefetch(Day(0), model)
    resume(tmp_path / "run", {"model": model, "batches": batches}, tables="skip ahead")
    assert not list(batches)
    model.eval()
    for ids in prefetch(Day(1), model):
        (-model.train()["all"](ids).sum()).backward()
        with pytest.raises(RuntimeError, match="seen 5 more batches"):
            optimizer.step()
        break
    optimizer.drain()
    assert max(trainings(client, 2 * DAY)) == 1


def train_ranks(folder, steps, options, table, rank):
    model, day = embank.torch.Embedding(table), Day(0, rank, dist.get_world_size(), length=120)
    optimizer, batches = Optimizer(model, average=False, **options), prefetch(day, model)
    state = {"model": model, "batches": batches}
    if not resume(folder, state, tables="skip ahead", skips=["batches"]):
        save(folder, state, tables=False)
    for _, ids in zip(range(steps[rank]), batches, strict=False):
        optimizer.zero_grad()
        (-model(ids).sum()).backward()
        optimizer.step()
    optimizer.drain()
    dist.barrier()


def test_ranks_that_run_freely_each_skip_their_own_batches(client, tmp_path):
    for steps in [40, 5], [3, 20], [60, 60]:
        work = partial(train_ranks, tmp_path / "run", steps, {"synchronous": False})
        on_ranks(2, work, counting(client).table, tmp_path)
    assert trainings(client, 120) == [1] * 120


def test_the_ranks_of_a_restart_that_never_saved_count(client, tmp_path):
    for steps in [4], [10, 10], [120]:
        work = partial(train_ranks, tmp_path / "run", steps, {})
        on_ranks(len(steps), work, counting(client).table, tmp_path)
    # More ranks may have smaller batches, so the two have passed over as many steps as the one had taken.
    assert trainings(client, 120) == [1] * 4 + [0] * 4 + [1] * 112


@pytest.fixture
def start(client):
    with ExitStack() as stack:
        yield lambda *names, **options: stack.enter_context(program(client, *names, **options))


def test_it_shuts_out_the_old_job_and_no_other(client, start, tmp_path):
    old, other = start("a"), start("a")
    save(tmp_path / "old", old.state), save(tmp_path / "other", other.state)
    old.train("a", steps=3), other.train("a", steps=50)
    new = start("a")
    assert resume(tmp_path / "old", new.state, tables="skip ahead").steps_ahead == 3
    with pytest.raises(embank.UpdatesLost, match="has taken its place"):
        old.train("a")
    new.train("a"), other.train("a")
    assert counts(client, "a") == [55]
    assert resume(tmp_path / "old", old.state, tables="skip ahead").steps_ahead == 4
    old.train("a")
    with pytest.raises(embank.UpdatesLost, match="has taken its place"):
        new.train("a")


def train_beside_a_successor(folder, table, rank):
    client = embank.connect(table.client.address, cache=embank.CacheConfig(shared=f"host {rank}"))
    (job := Counting(client, "a")).train("a")
    save(folder, job.state, tables=False)
    alone = dist.new_group([0])
    if not rank:
        with embank.connect(client.address) as own:
            model = embank.torch.Embedding(own.table("a"))
            _optimizer = Optimizer(model, group=alone)
            state = {"model": nn.ModuleDict({"a": model})}
            assert resume(folder, state, tables="skip ahead", group=alone).steps_ahead == 0
    dist.barrier()
    with pytest.raises(embank.UpdatesLost, match="has taken its place"):
        job.train("a")
    with suppress(embank.UpdatesLost):
        client.close()


def test_also_the_hosts_of_a_synchronous_job_that_deliver_a_step_later(client, tmp_path):
    on_ranks(2, partial(train_beside_a_successor, tmp_path / "run"), counting(client).table, tmp_path)
    assert counts(client, "a") == [pytest.approx(1, abs=0.01)]


@pytest.mark.parametrize("frozen", ["a", ""])
def test_an_evaluator_shuts_nobody_out(client, start, tmp_path, frozen):
    save(tmp_path, (job := start("a")).state)
    model = start("a", frozen=frozen).model if frozen else counters(client, "a")
    resume(tmp_path, {"model": model}, tables="skip ahead")
    resume(tmp_path, start("a").state, tables="keep going")
    job.train("a")
    assert counts(client, "a") == [1]


@pytest.mark.parametrize("trains_meanwhile", [False, True])
def test_an_optimizer_that_comes_after_the_resume_takes_over_or_raises(
    client, start, tmp_path, trains_meanwhile
):
    (old := start("a")).train("a")
    save(tmp_path, old.state)
    resume(tmp_path, {"model": (model := counters(client, "a"))}, tables="skip ahead")
    if trains_meanwhile:
        old.train("a")
    with pytest.raises(embank.Conflict, match="Resume again") if trains_meanwhile else ExitStack():
        Optimizer(model)
    with ExitStack() if trains_meanwhile else pytest.raises(embank.UpdatesLost):
        old.train("a")


def test_a_table_that_few_steps_use_has_the_position_of_all(start, tmp_path):
    save(tmp_path, (job := start("a", "b")).state)
    job.train("b", steps=30)
    job.train("a")
    assert resume(tmp_path, start("a").state, tables="skip ahead", strict=False).steps_ahead == 31


def test_a_checkpoint_keeps_the_position_on_any_number_of_shards(client, start, tmp_path):
    save(tmp_path / "run", (job := start("a")).state, tables=False)
    for _ in range(9):
        job.optimizer.step()
    job.train("a")
    client.checkpoint(tmp_path / "backup")
    job.train("a", steps=5)
    with embank.local(shards=3) as other:
        other.restore(tmp_path / "backup")
        assert resume(tmp_path / "run", Counting(other, "a").state, tables="skip ahead").steps_ahead == 10


def test_a_run_that_the_table_has_forgotten_goes_by_the_tables_own_count(start, tmp_path):
    save(tmp_path / "run", (job := start("a")).state)
    job.train("a", steps=3)
    for number in range(8):
        save(tmp_path / str(number), (other := start("a")).state, tables=False)
        other.train("a")
    assert resume(tmp_path / "run", start("a").state, tables="skip ahead").steps_ahead >= 11


def test_so_do_steps_of_a_program_that_has_not_resumed_with_a_margin_for_any_stride(start, tmp_path):
    save(tmp_path, start("a").state)
    start("a").train("a", steps=3)
    assert resume(tmp_path, start("a").state, tables="skip ahead").steps_ahead == 3 + 2 * 16


def test_two_models_of_one_client_each_keep_their_run(client, start, tmp_path):
    for name in "ab":
        save(tmp_path / name, start(name).state)
    jobs = {name: Counting(client, name) for name in "ab"}
    for name, job in jobs.items():
        resume(tmp_path / name, job.state, tables="skip ahead")
    jobs["a"].train("a", steps=3), jobs["b"].train("b", steps=5), jobs["a"].train("a")
    assert [resume(tmp_path / it, start(it).state, tables="skip ahead").steps_ahead for it in "ab"] == [4, 5]


def test_colleagues_in_a_declared_job_do_not_shut_each_other_out(client, start, tmp_path):
    save(tmp_path, start("a").state)
    hosts = [start("a"), start("a")]
    for number, it in enumerate(hosts):
        resume(tmp_path, it.state, tables="skip ahead")
        table = it.model["a"].table
        table.client.job("j", [table], host=number, hosts=2, synchronous=False)
    for it in hosts:
        it.train("a")
    assert counts(client, "a") == [pytest.approx(2, abs=0.01)]


def test_a_roll_back_allows_for_a_table_that_the_run_has_gained_since_that_save(client, start, tmp_path):
    save(tmp_path, start("a").state)
    resume(tmp_path, (job := start("a", "b")).state, tables="skip ahead", strict=False)
    job.train("a", "b", steps=20)
    resume(tmp_path, (job := start("a", "b")).state, tables="roll back", strict=False)
    job.train("a", "b")
    assert resume(tmp_path, start("a", "b").state, tables="keep going", strict=False).steps_ahead == 1
    save(tmp_path, job.state)
    job.train("a", "b", steps=2)
    assert resume(tmp_path, start("a", "b").state, tables="skip ahead").steps_ahead == 2


@pytest.mark.parametrize("resumes_in_its_loop", [False, True])
def test_neither_a_second_key_for_the_loader_nor_a_resume_inside_its_loop_spoils_the_count(
    client, tmp_path, resumes_in_its_loop
):
    optimizer, day = Optimizer(model := counting(client)), Day(0)
    state = {"model": model, "batches": (batches := prefetch(day, model, after_stop="restart")), "day": day}

    def train(last, then=lambda: None):
        for ids in batches:
            optimizer.zero_grad()
            (-model(ids).sum()).backward()
            optimizer.step()
            if int(ids) == 2:
                save(tmp_path, state)
            if int(ids) == last:
                return then()

    if resumes_in_its_loop:
        train(5, partial(resume, tmp_path, state, tables="roll back"))
    train(8)
    resume(tmp_path, state, tables="skip ahead")
    assert [int(it) for it in batches] == [*range(9, DAY)]


def test_a_job_that_began_from_anothers_save_is_its_own_once_it_has_saved_elsewhere(client, start, tmp_path):
    save(tmp_path / "production", (production := start("a")).state)
    resume(tmp_path / "production", (second := start("a")).state, tables="keep going")
    save(tmp_path / "second", second.state)
    production.train("a", steps=20), second.train("a", steps=5)
    assert resume(tmp_path / "second", start("a").state, tables="skip ahead").steps_ahead == 5
    production.train("a")
    assert counts(client, "a") == [26]


def test_a_restart_that_saves_elsewhere_still_counts_for_its_first_save_but_is_a_job_of_its_own(
    start, tmp_path
):
    save(tmp_path / "first", start("a").state)
    resume(tmp_path / "first", (job := start("a")).state, tables="skip ahead")
    for name in "second", "third":
        job.train("a", steps=2)
        save(tmp_path / name, job.state)
    assert resume(tmp_path / "first", start("a").state, tables="skip ahead").steps_ahead == 4 + 2
    job.train("a")
    assert resume(tmp_path / "second", start("a").state, tables="skip ahead").steps_ahead == 3


class Trained:
    """Its `train` goes through one loop, and leaves that after the batch `last`."""

    def __init__(self, client, folder, depth=2):
        self.model, self.day, self.folder = counting(client), Day(0), folder
        self.optimizer = Optimizer(self.model, rows_state="keep")
        self.batches = prefetch(self.day, self.model, depth=depth, after_stop="restart")
        self.state = {"model": self.model, "batches": self.batches}

    def train(self, last, saves_at=None, loop=None):
        for ids in loop or self.batches:
            self.optimizer.zero_grad()
            (-self.model(ids).sum()).backward()
            self.optimizer.step()
            if int(ids) == saves_at:
                save(self.folder, self.state, tables=False)
            if int(ids) == last:
                return

    def go_to(self, day):
        self.day.place = {"day": day, "at": 0}

    def rest(self):
        return [int(it) for it in self.batches]


@pytest.mark.parametrize("depth", [0, 2])
@pytest.mark.parametrize("why", ["an error that does not recur", "the end of a day that the save has passed"])
def test_a_restart_drops_no_loop_for_one_that_was_left_by(client, tmp_path, depth, why):
    job = Trained(client, tmp_path, depth)
    job.train(10, saves_at=3 if "error" in why else 10, loop=(_alive := iter(job.batches)))
    job.batches.load_state_dict(job.batches.state_dict()) if "error" in why else job.go_to(1)
    job.train(last := 15 if "error" in why else DAY + 4)
    resume(tmp_path, job.state, tables="skip ahead")
    if "error" not in why:
        job.go_to(1)
    assert job.rest() == [*range(last + 1, (last // DAY + 1) * DAY)]


def test_an_evaluation_over_the_training_data_leaves_the_skip_to_the_next_epoch(client, tmp_path):
    save(tmp_path, (job := Trained(client, tmp_path)).state)
    job.train(None), job.go_to(1), job.train(DAY + 4)
    resume(tmp_path, job.state, tables="skip ahead")
    assert not job.rest()
    job.go_to(0), job.model.eval()
    with torch.no_grad():
        assert job.rest() == [*range(DAY)]
    job.go_to(1), job.model.train()
    assert job.rest() == [*range(DAY + 5, 2 * DAY)]


@pytest.mark.parametrize("why", ["was frozen", "has the second optimizer"])
def test_the_old_job_is_also_shut_out_of_a_table_that(client, start, tmp_path, why):
    save(tmp_path, (old := start("a", "b")).state)
    model = counters(client, "a", "b", frozen="b" if why == "was frozen" else ())
    optimizers = [Optimizer(it) for it in model.values()] if why == "was frozen" else None
    resume(tmp_path, {"model": model}, tables="skip ahead")
    optimizers = optimizers or [Optimizer(it) for it in model.values()]
    model.requires_grad_(True)["b"](IDS[:1]).sum().backward()
    optimizers[1].step()
    with pytest.raises(embank.UpdatesLost, match="10 updates were refused"):
        old.train("b")


def train_under_join(folder, table, rank):
    job = Trained(table.client, folder)
    parallel = nn.parallel.DistributedDataParallel(nn.Sequential(job.model, nn.Linear(1, 1)))
    save(folder, job.state)
    with Join([parallel, job.optimizer]):
        for _, ids in zip(range([9, 4][rank]), job.batches, strict=False):
            job.optimizer.zero_grad()
            parallel(ids).sum().backward()
            job.optimizer.step()
    job.optimizer.drain()
    return resume(folder, job.state, tables="skip ahead", skips=["batches"]).steps_ahead, job.rest()[0]


def test_under_join_each_rank_skips_its_own_batches(client, tmp_path):
    work = partial(train_under_join, tmp_path / "run")
    assert on_ranks(2, work, counting(client).table, tmp_path) == [(9, 9), (9, 4)]


def test_nor_for_one_that_went_on_after_what_was_read_ahead(client, tmp_path):
    (job := Trained(client, tmp_path)).train(5, saves_at=3)
    job.train(12)
    resume(tmp_path, job.state, tables="skip ahead")
    assert job.rest() == [*range(13, DAY)]


def test_an_epoch_that_repeats_the_last_ones_order_follows_a_break_too(client, tmp_path):
    (job := Trained(client, tmp_path)).train(9, saves_at=3)
    job.go_to(0), job.train(4)
    resume(tmp_path, job.state, tables="skip ahead")
    assert not job.rest()
    job.go_to(0)
    assert job.rest() == [*range(5, DAY)]


def test_a_state_that_is_the_same_in_each_epoch_does_not_end_the_skip(client, tmp_path, monkeypatch):
    monkeypatch.setattr(Day, "state_dict", lambda self: {"at": self.place["at"]})
    monkeypatch.setattr(Day, "load_state_dict", lambda self, state: self.place.update(state, day=0))
    (job := Trained(client, tmp_path)).train(5, saves_at=3)
    job.go_to(1), job.train(DAY + 5), job.go_to(2), job.train(2 * DAY + 2)
    resume(tmp_path, job.state, tables="skip ahead")
    rests = [job.rest(), *(job.go_to(day) or job.rest() for day in (1, 2))]
    assert rests == [[], [], [*range(2 * DAY + 3, 3 * DAY)]]


def retry_on_each_rank(folder, table, rank):
    job = Trained(table.client, folder, depth=0)
    job.go_to(rank), job.train(rank * DAY + 5, saves_at=rank * DAY + 3), job.train(rank * DAY + 9)
    resume(folder, job.state, tables="skip ahead")
    return job.rest()[:1]


def test_each_rank_finds_its_own_batch_after_a_retry(client, tmp_path):
    work = partial(retry_on_each_rank, tmp_path / "run")
    assert on_ranks(2, work, counting(client).table, tmp_path) == [[10], [DAY + 10]]


def test_a_colleague_that_never_saves_tells_the_position_too(start, tmp_path):
    saver, survivor = hosts = [start("a", "b"), start("a", "b")]
    for number, it in enumerate(hosts):
        tables = [module.table for module in it.model.values()]
        tables[0].client.job("j", tables, host=number, hosts=2, synchronous=False)
    save(tmp_path, saver.state, tables=False)
    for name in "ab" * 10:
        survivor.train(name)
    assert resume(tmp_path, start("a", "b").state, tables="keep going").steps_ahead == 20


def test_a_retry_after_a_break_drops_nothing_of_its_day(client, tmp_path):
    (job := Trained(client, tmp_path, depth=0)).train(9, saves_at=3)
    job.go_to(1), job.train(DAY + 5), job.train(DAY + 8)
    resume(tmp_path, job.state, tables="skip ahead")
    assert not job.rest()
    job.go_to(1)
    assert job.rest() == [*range(DAY + 9, 2 * DAY)]


def test_a_day_that_was_put_back_to_its_start_counts_once(client, tmp_path):
    (job := Trained(client, tmp_path)).train(9, saves_at=3)
    job.batches.load_state_dict({"day": 0, "at": 0})
    job.train(12)
    resume(tmp_path, job.state, tables="skip ahead")
    assert job.rest() == [*range(13, DAY)]
