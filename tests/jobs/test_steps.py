"""What `update`, `step` and `close` do with the gradients of one trainer."""

import pickle
import subprocess
import sys

import numpy as np
import pytest
from trainers import IDS, ONES, open_table, step

import embank


def test_a_step_is_one_optimizer_step_on_the_sum_of_all_that_was_given(join):
    table = join(first_step=5, settings={"dim": 1, "optimizer": embank.Adagrad(1.0)})
    gradients = np.array([[1], [1], [-4]], np.float32)
    table.update([7, 7, 9], gradients)
    gradients[:] = 100  # The caller may use its array again.
    table.update(embank.Batch([9, 9, 7]), [[1], [1]], lr=1.0)
    assert not table.lookup([7, 9]).any()
    table.job.step([(table, [9, 3], [[1], [5]])])
    table.job.drain()
    values, versions = table.read([3, 7, 9])
    assert (values.ravel().tolist(), versions.tolist()) == ([-1, -1, 1], [1, 1, 1])
    assert (table.job.next_step, table.stats().updates_acknowledged) == (6, 3)


@pytest.mark.parametrize(
    ("gradients", "lr", "says"),
    [(ONES * np.nan, None, "finite"), (ONES[1:], None, "shape"), (ONES, -1, "lr"), (ONES, 0.5, "rate 1.0")],
)
def test_a_bad_update_is_refused_at_once_and_leaves_the_step_as_it_was(connect, name, gradients, lr, says):
    client = connect()
    good, bad = (open_table(client, name + suffix) for suffix in "ab")
    job = client.job(name, [good, bad])
    bad.update(IDS, -ONES)
    for call in client.update_many, job.step:
        with pytest.raises(ValueError, match=says):
            call([(good, IDS, ONES), (bad, IDS, gradients)], lr=[None, lr])
    job.step()
    assert not good.lookup(IDS).any() and (bad.lookup(IDS) == 1).all()


def test_a_table_keeps_its_rows_and_counts_on_its_way_into_a_job_and_out(connect, name):
    table = open_table(connect(), name, staleness=embank.Staleness(adaptive=False))
    for _ in range(3):
        table.update(IDS, -np.ones_like(table.lookup(IDS)))
    with table.client.job(name, [table]) as job:
        assert table.job is table.client.table(name).job is job and not job.closed
        assert (table.lookup(IDS) == 3).all()
        step(table)
    assert table.job is None and job.closed
    assert (table.lookup(IDS) == 4).all()
    assert table.stats().updates_acknowledged == 4 * len(IDS)
    job.close()
    for call in job.step, job.drain:
        with pytest.raises(embank.Error, match="closed"):
            call()


@pytest.mark.parametrize("what", ["job", "client"])
def test_updates_that_were_never_stepped_are_reported_by_close(join, connect, name, what):
    table = join()
    step(table)
    for _ in range(2):
        table.update(IDS[:7], -ONES[:7])
    with pytest.raises(ValueError, match=r"call step\(\)"):
        table.job.drain()
    with pytest.raises(embank.UpdatesLost, match="before its `step`") as raised:
        getattr(table, what).close()
    assert (raised.value.refused, raised.value.unknown, table.job) == (7, 0, None)
    assert (open_table(connect(), name).read(IDS)[0] == 1).all()


def test_an_exception_that_cuts_a_step_short_is_not_hidden_by_the_report_of_its_updates(join):
    table = join()
    with pytest.warns(RuntimeWarning, match="200 updates"), pytest.raises(ZeroDivisionError), table.job:
        table.update(IDS, -ONES)
        raise ZeroDivisionError


@pytest.mark.parametrize(("ending", "status"), [("job.step()", 0), ("", 120)])
def test_a_program_that_just_ends_saves_its_steps_and_fails_if_one_is_open(
    cluster, connect, name, ending, status
):
    table = open_table(connect(), name)
    program = f"""if True:
        import embank
        table = embank.connect({cluster.address!r}).table({name!r})
        job = table.client.job({name!r}, [table])
        table.update([1], [[-1, -1]])
        {ending}
    """
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (done.returncode, "1 updates were refused" in done.stderr) == (status, bool(status))
    assert table.read([1])[0][0, 0] == (not status)


def test_a_pickled_table_is_in_no_job(join):
    table = join()
    copy = pickle.loads(pickle.dumps(table))
    with copy.client:
        assert copy.job is None
    with pytest.raises(TypeError, match="each trainer declares"):
        pickle.dumps(table.job)


@pytest.mark.parametrize("way", ["client.table", "table.reopen"])
@pytest.mark.parametrize("trainers", [0, 1, 2])
def test_a_table_that_is_opened_again_with_new_bounds_keeps_its_held_updates(connect, name, way, trainers):
    tables = [open_table(connect(max_read_delay=0), name) for _ in range(trainers or 1)]
    for trainer, table in enumerate(tables[:trainers]):
        table.client.job(name, [table], trainer=trainer, trainers=trainers)
    for _ in range(10):
        step(*tables) if trainers else tables[0].update(IDS, -np.ones_like(tables[0].lookup(IDS)))
    table = tables[0]
    assert table.stats().dirty_rows > 0
    open_table(connect(), name, staleness=embank.Staleness(read_bound=50))
    with pytest.raises(embank.StalenessChanged):
        while True:  # Until the shards have heard of it.
            table.lookup(IDS)
    table = table.client.table(name) if way == "client.table" else table.reopen() or table
    assert (table.lookup(IDS) == 10 * len(tables)).all()
    table.flush()
    assert (table.read(IDS)[0] == 10 * len(tables)).all()


def test_trainers_that_leave_the_rate_out_or_name_it_take_one_step_together(connect, name):
    creator, opener = connect(), connect()
    tables = [open_table(creator, name, optimizer=embank.Adagrad(0.1))]
    tables += [open_table(opener, name, optimizer=embank.Adagrad(0.1)), connect().table(name)]
    for trainer, (table, lr) in enumerate(zip(tables, [None, None, 0.1], strict=True)):
        table.client.job(name, [table], trainer=trainer, trainers=3).step([(table, IDS, -ONES)], lr=[lr])
    tables[0].flush()
    values, versions = tables[0].read(IDS)
    assert values == pytest.approx(0.1) and (versions == 1).all()
