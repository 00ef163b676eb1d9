"""What one trainer does to the table once the training is over does not fail the job."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest
from trainers import ONES, declare_job, step

import embank


@pytest.mark.parametrize("steps_again", [False, True])
@pytest.mark.parametrize("kind", ["host", "trainer"])
def test_a_close_tells_of_a_replacement_only_for_undrained_steps(tmp_path, name, kind, steps_again):
    with embank.local() as operator, ThreadPoolExecutor() as pool:
        places = [{kind: it, f"{kind}s": 2} for it in range(2)]
        first, second = tables = [declare_job(embank.connect(operator.address), name, **it) for it in places]
        operator.checkpoint(tmp_path)
        step(*tables)
        list(pool.map(lambda it: it.job.drain(), tables))
        if steps_again:
            step(*tables)
            list(pool.map(embank.Table.flush, tables))
        first.client.restore(tmp_path, tables=[name], overwrite=True)
        with pytest.raises(embank.HistoryChanged) if steps_again else nullcontext():
            second.client.close()
        first.client.close()


def test_a_drain_succeeds_after_a_peer_has_drained_and_dropped_the_table(connect, name):
    first, second = (declare_job(connect(), name, trainer=it, trainers=2) for it in range(2))
    step(first, second)
    first.job.drain()
    first.client.drop_table(name)
    second.job.drain()


def test_a_job_closes_quietly_after_its_own_client_has_finished_an_import(connect, name):
    step(table := declare_job(connect(), name))
    table.flush()
    importing = table.client.begin_import([table.info], overwrite=True)
    importing.add(name, ONES)
    importing.finish()
    table.client.close()


@pytest.mark.parametrize("kind", ["host", "trainer"])
def test_a_drained_job_closes_quietly_after_a_peer_has_restored_the_cluster(tmp_path, name, kind):
    with embank.local() as operator, ThreadPoolExecutor() as pool:
        places = [{kind: it, f"{kind}s": 2} for it in range(2)]
        first, second = tables = [declare_job(embank.connect(operator.address), name, **it) for it in places]
        with first.client, second.client, first.job, second.job:
            operator.checkpoint(tmp_path)
            step(*tables)
            list(pool.map(lambda it: it.job.drain(), tables))
            first.client.restore(tmp_path, overwrite=True)
