"""Several hosts train as one: exactly if asked, and to the same bits whatever befalls the servers."""

import signal
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import model
import numpy as np
import pytest
from trainers import IDS, Trainer, open_table, step

import embank
from harness import Cluster, wait_until

OPTIMIZERS = [
    embank.Sgd(0.1),
    embank.Adagrad(0.05, eps=1e-3),
    embank.RowwiseAdagrad(0.05, eps=1e-3),
    embank.Adam(0.01, eps=1e-3),
]
optimizers = pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
# Enough slack for rows to earn leases within these short runs.
LEASED = embank.Staleness(slack=0.05)
# For tables with random names. From some rare first values, float32 itself ends over 2e-5 from the reference.
SEEDED = embank.Normal(std=0.1, seed=0)


class Team:
    """All trainers of one job, each in a process of its own. `table` is a bystander's handle."""

    def __init__(self, table: embank.Table, hosts: list[list[Trainer]]) -> None:
        self.table, self.hosts = table, hosts
        self.trainers = [trainer for host in hosts for trainer in host]

    def run(self, source: str, meanwhile: Callable[[], object] = lambda: None) -> list:
        for trainer in self.trainers:
            trainer.begin(source)
        meanwhile()
        return [trainer.result() for trainer in self.trainers]

    def run_with_a_fault(self, source: str, fault: Callable[[], object]) -> list:
        """The fault comes as soon as training is seen to be under way."""
        before = self.updates()
        return self.run(
            source, lambda: wait_until(lambda: self.updates() > before, "training begins") and fault()
        )

    def run_with_a_fault_in_an_open_round(self, source: str, fault: Callable[[], object]) -> list:
        """The fault comes while the shards hold some hosts' parts in memory, and wait for the last one's."""
        late = self.trainers[-1]
        late.pause()
        return self.run(source, lambda: (time.sleep(0.5), fault(), late.signal(signal.SIGCONT)))

    def updates(self) -> int:
        return self.table.client.table_stats(self.table.name)[1]

    def total(self, counter: str) -> int:
        return sum(host[0].run(f"table.stats().{counter}") for host in self.hosts)


@contextmanager
def team_of(
    sizes: list[int], address: str, name: str, cache=None, first_step=0, **settings
) -> Iterator[Team]:
    cache = {"wire": None} | (cache or {})
    settings = {"dim": model.DIM, "init": embank.Normal(std=0.1), **settings}
    job = {"job": uuid.uuid4().hex, "hosts": len(sizes), "first_step": first_step, "settings": settings}
    with ExitStack() as stack, ThreadPoolExecutor(sum(sizes)) as pool:
        table = open_table(stack.enter_context(embank.connect(address)), name, **settings)

        def start(host: int, trainer: int) -> Trainer:
            place = {"host": host, "trainer": trainer, "trainers": sizes[host]}
            return stack.enter_context(Trainer(address, name, cache=cache, **job, **place))

        starting = [[pool.submit(start, host, it) for it in range(size)] for host, size in enumerate(sizes)]
        yield Team(table, [[trainer.result() for trainer in host] for host in starting])


def assert_exact(team: Team, first_rows: np.ndarray, steps: int) -> None:
    team.run("job.drain()")
    sizes = [len(host) for host in team.hosts]
    expected, steps_taken, updates = model.reference(first_rows, team.table.optimizer, sizes, steps)
    rows, versions = team.table.read(model.ALL_IDS)
    np.testing.assert_allclose(rows, expected, atol=2e-5)
    assert (versions == steps_taken).all()
    assert team.updates() == team.total("updates_acknowledged") == updates
    assert team.total("unrepeatable_events") == team.total("foreign_writes") == 0


@optimizers
@pytest.mark.parametrize(("sizes", "steps_ahead"), [([1, 1], 0), ([3, 1, 2], 2), ([2, 1], 1)], ids=str)
def test_with_no_slack_hosts_of_any_size_take_the_steps_of_one_process(
    cluster, name, optimizer, sizes, steps_ahead
):
    with team_of(
        sizes, cluster.address, name, optimizer=optimizer, init=SEEDED, staleness=embank.Staleness(slack=0)
    ) as team:
        first_rows = team.table.read(model.ALL_IDS)[0]
        team.run(f"model.train(table, 100, {steps_ahead})")
        assert_exact(team, first_rows, 100)


@optimizers
@pytest.mark.parametrize("steps_ahead", [0, 2])
def test_one_host_is_exact_with_default_settings(cluster, name, optimizer, steps_ahead):
    """Its trainers never name a wire or a slack, and its cache holds gradients back."""
    with team_of([3], cluster.address, name, optimizer=optimizer, init=SEEDED) as team:
        first_rows = team.table.read(model.ALL_IDS)[0]
        team.run(f"model.train(table, 100, {steps_ahead})")
        assert_exact(team, first_rows, 100)
        assert team.total("rows_pushed") < 0.9 * team.total("host_rows")


@optimizers
def test_with_no_slack_a_job_stays_exact_through_failovers(tmp_path, optimizer):
    exact, source = embank.Staleness(slack=0), "model.train(table, 60, 2, 0.02)"
    with (
        Cluster(tmp_path, servers=3, shards=3) as cluster,
        team_of([2, 1, 3], cluster.address, "t", optimizer=optimizer, staleness=exact) as team,
    ):
        first_rows, victim = team.table.read(model.ALL_IDS)[0], cluster.holders()[0]
        team.run_with_a_fault(source, victim.kill)
        victim.start()
        cluster.wait_until_redundant()
        team.run_with_a_fault_in_an_open_round(source, cluster.holders()[0].kill)
        assert_exact(team, first_rows, 120)
        assert team.total("retries") > 0


def finish(team: Team, served: list) -> tuple:
    """Drains, and returns all that has to be the same on every run."""
    team.run("job.drain()")
    assert team.updates() == team.total("updates_accepted")
    assert team.total("rows_pushed") < 0.95 * team.total("host_rows"), "no row had a lease"
    team.run("job.close()")
    assert team.total("unrepeatable_events") == 0
    rows, versions = team.table.read(model.ALL_IDS)
    team.table.client.drop_table(team.table.name)
    return served, rows.tobytes(), versions.tobytes()


@pytest.mark.parametrize("steps_ahead", [0, 2])
@pytest.mark.parametrize("wire", ["f32", "int8", "compact"])
def test_a_run_with_faults_and_other_timing_gives_the_bits_of_a_calm_one(tmp_path, wire, steps_ahead):
    quick, uneven = (f"model.train(table, 100, {steps_ahead}, {pause_s})" for pause_s in (0, 0.01))
    with Cluster(tmp_path, servers=3, shards=4) as cluster:
        job = [2, 1, 3], cluster.address, "t", {"wire": wire}
        with team_of(*job, optimizer=embank.RowwiseAdagrad(0.03), staleness=LEASED) as team:
            calm = finish(team, [team.run(quick) for _ in range(4)])
        with team_of(*job, optimizer=embank.RowwiseAdagrad(0.03), staleness=LEASED) as team:
            served, victim = [team.run(uneven)], cluster.holders()[0]
            served.append(team.run_with_a_fault(uneven, victim.kill))
            victim.start()
            cluster.wait_until_redundant()
            victim = cluster.holders()[0]
            served.append(team.run_with_a_fault_in_an_open_round(uneven, victim.kill))
            victim.start()
            cluster.wait_until_redundant()
            served.append(team.run_with_a_fault(uneven, lambda: (cluster.kill_all(), cluster.start_all())))
            assert team.total("retries") > 0
            assert finish(team, served) == calm


@pytest.mark.parametrize("places", [(0, 1), (0, 2), (1, 2)], ids=str)
@pytest.mark.parametrize("full_copies", [2, 3])
def test_a_job_gives_a_calm_runs_bits_though_two_holders_of_a_shard_are_destroyed(
    tmp_path, full_copies, places
):
    source, tolerance = "model.train(table, 100, 2)", ["--tolerate", 2, "--full-copies", full_copies]
    with Cluster(tmp_path, servers=5, shards=4, init_flags=tolerance) as cluster:
        job = [2, 1], cluster.address, "t"
        with team_of(*job, optimizer=embank.RowwiseAdagrad(0.03), staleness=LEASED) as team:
            calm = finish(team, [team.run(source) for _ in range(4)])
        with team_of(*job, optimizer=embank.RowwiseAdagrad(0.03), staleness=LEASED) as team:
            served = [team.run(source) for _ in range(3)]
            holders = cluster.holders(status=cluster.wait_until_redundant())
            victims = [holders[place] for place in places]
            # Both stand still before either is destroyed, so no repair comes between the two losses.
            fault = lambda: ([it.pause() for it in victims], [it.destroy() for it in victims])  # noqa: E731
            served.append(team.run_with_a_fault_in_an_open_round(source, fault))
            assert finish(team, served) == calm
        status = cluster.wait_until_redundant()
        assert (status["tolerates_now"], status["history"]) == (2, 0)


def test_one_trainer_may_evaluate_alone_without_changing_a_bit(cluster, name):
    results = []
    for evaluates in False, True:
        with team_of([2, 1], cluster.address, name, optimizer=embank.Adagrad(0.03), staleness=LEASED) as team:
            served = []
            for _ in range(4):
                served.append(team.run("model.train(table, 100, 2)"))
                if evaluates:
                    team.trainers[1].run("table.read(model.ALL_IDS)")
            results.append(finish(team, served))
    assert results[0] == results[1]


def test_a_job_that_resumes_after_a_drain_equals_one_that_went_on(cluster, name):
    results, job = [], {"optimizer": embank.RowwiseAdagrad(0.03), "staleness": LEASED}
    for resumes in False, True:
        with ExitStack() as stack:
            team = stack.enter_context(team_of([2, 1], cluster.address, name, **job))
            team.run("model.train(table, 300), job.drain()")
            if resumes:
                [next_step] = set(team.run("job.close() or job.next_step"))
                team = stack.enter_context(
                    team_of([2, 1], cluster.address, name, first_step=next_step, **job)
                )
            served = team.run("model.train(table, 100)")
            team.run("job.drain()")
            results.append((served, team.table.read(model.ALL_IDS)[0].tobytes()))
            team.table.client.drop_table(name)
    assert results[0] == results[1]


@pytest.mark.parametrize(
    ("wire", "staleness"), [("f32", LEASED), ("compact", embank.Staleness(adaptive=False))]
)
def test_a_job_whose_rate_changes_in_every_step_repeats_its_bits_after_a_roll_back_and_a_failover(
    tmp_path, wire, staleness
):
    settings = {"optimizer": embank.RowwiseAdagrad(0.03), "staleness": staleness}
    schedule = "setattr(model, 'rate', lambda optimizer, step: optimizer.lr * (step % 7) / 15)"
    url, source = tmp_path / "checkpoints", "model.train(table, 100, 2, 0.005)"
    with Cluster(tmp_path, servers=3, shards=4) as cluster:
        job = [2, 1, 1], cluster.address, "t", {"wire": wire}
        with team_of(*job, **settings) as team:
            team.run(schedule)
            team.run("model.train(table, 300), job.drain()")
            [next_step] = set(team.run("job.next_step"))
            team.table.client.checkpoint(url, progress=False)
            went_on = team.run(source), team.run("job.drain()"), team.table.read(model.ALL_IDS)[0].tobytes()
            assert team.total("rows_pushed") < 0.95 * team.total("host_rows"), "no row had a lease"
        with embank.connect(cluster.address) as client:
            client.restore(url, overwrite=True, progress=False)
        with team_of(*job, first_step=next_step, **settings) as team:
            team.run(schedule)
            served = team.run_with_a_fault(source, cluster.holders()[0].kill)
            assert (served, team.run("job.drain()"), team.table.read(model.ALL_IDS)[0].tobytes()) == went_on


@pytest.mark.parametrize("first", [None, 10**6])
def test_setting_or_lifting_a_limit_that_is_never_reached_changes_no_bit(cluster, name, first):
    """With `adaptive=False`, a table that is created with a limit has shorter leases than one that is not."""
    settings = {"staleness": embank.Staleness(adaptive=False), "retention": embank.Retention(max_rows=first)}
    results = []
    for later in first, None if first else 10**6:
        with team_of([2, 1], cluster.address, name, optimizer=embank.Adagrad(0.03), **settings) as team:
            served = [team.run("model.train(table, 40, 2)")]
            team.table.client.table(name, retention=embank.Retention(max_rows=later))
            served.append(team.run("model.train(table, 100, 2)"))
            results.append(finish(team, served))
    assert results[0] == results[1]


def hosts_with_long_leases(join) -> list[embank.Table]:
    settings = {"staleness": embank.Staleness(adaptive=False, write_bound=18)}
    return [join(host=host, hosts=2, settings=settings) for host in range(2)]


def test_held_gradients_show_within_the_write_bound_and_a_drain_saves_the_rest(join):
    tables, most_held = hosts_with_long_leases(join), 0
    for taken in range(1, 51):
        step(*tables)
        for values in tables[0].lookup(IDS), tables[1].read(IDS)[0]:
            assert values.min() >= 2 * (taken - 18) and values.max() <= 2 * taken
            most_held = max(most_held, 2 * taken - values.min())
    assert most_held > 20 and tables[0].stats().updates_pending > 0
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda table: table.job.drain(), tables))
    for table in tables:
        assert (table.read(IDS)[0] == 100).all() and (table.lookup(IDS) == 100).all()
        assert (table.job.next_step, table.stats().updates_pending) == (50 + 16, 0)
        table.job.close()
        assert table.stats().unrepeatable_events == 0


@pytest.mark.parametrize("write_bound", [1, 6, 40])
def test_hosts_drain_in_equally_many_steps_though_only_one_has_heard_of_new_bounds(join, write_bound):
    tables = hosts_with_long_leases(join)
    for _ in range(5):
        step(*tables)
    bounds = embank.Staleness(adaptive=False, write_bound=write_bound)
    open_table(tables[0].client, tables[0].name, staleness=bounds)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda table: table.job.drain(), tables))
        assert [table.job.next_step for table in tables] == [5 + 16] * 2
        tables[1].reopen()
        assert (tables[1].read(IDS)[0] == 10).all()
        for _ in range(5):
            step(*tables)
        list(pool.map(lambda table: table.job.drain(), tables))
    assert [table.stats().updates_pending for table in tables] == [0, 0]
    assert (tables[1].read(IDS)[0] == 20).all()


def test_a_drain_that_timed_out_goes_on_from_where_it_stopped(join):
    settings = {"staleness": embank.Staleness(adaptive=False)}
    early, late = (join(2, host=host, hosts=2, settings=settings) for host in range(2))
    step(early, late)
    with pytest.raises(embank.Unavailable, match="host 1"):
        early.job.drain()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda table: table.job.drain(), [early, late]))
    assert early.job.next_step == late.job.next_step
    assert (early.read(IDS)[0] == 2).all()


@pytest.mark.parametrize("call", ["flush", "close"])
def test_a_flush_or_a_close_without_a_drain_saves_everything_and_is_counted(join, call):
    tables = hosts_with_long_leases(join)
    for _ in range(30):
        step(*tables)
    for table in tables:
        table.flush() if call == "flush" else table.job.close()
        assert table.stats().unrepeatable_events > 0
    assert (tables[0].read(IDS)[0] == 60).all()
