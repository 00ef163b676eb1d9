"""A gradient that a host holds back keeps the learning rate that it was made with."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank

IDS, ONES = np.arange(200), np.ones((200, 2), np.float32)
# Every row then waits for the longest lease.
FIXED_LEASES = embank.Staleness(adaptive=False)


def open_table(client: embank.Client, name: str) -> embank.Table:
    return client.table(name, 2, optimizer=embank.Sgd(1.0), init=embank.Zeros(), staleness=FIXED_LEASES)


def train(connect: Callable[..., embank.Client], name: str, phases: Sequence, end: str, **options) -> int:
    """Two hosts add each phase's rates to every row, and `end` the phase. Returns the job's next step."""

    def host(number: int) -> int:
        with connect() as client:
            table = open_table(client, name)
            job = client.job(f"{name}-{len(phases[0])}", [table], host=number, hosts=2, **options)
            for rates in phases:
                for rate in rates:
                    table.lookup(IDS)
                    job.step([(table, IDS, -ONES)], lr=[rate])
                table.flush() if end == "flush" else job.drain()
            return job.next_step

    with ThreadPoolExecutor(2) as pool:
        return max(pool.map(host, range(2)))


# One host's flush is a stranger's write to the other.
@pytest.mark.filterwarnings("ignore::embank.StalenessWarning")
@pytest.mark.parametrize("end", ["flush", "drain"])
@pytest.mark.parametrize("synchronous", [True, False])
def test_every_gradient_counts_at_its_own_rate_however_it_is_sent(connect, name, synchronous, end):
    phases = [[1.0] * 100 + [0.0], [0.25] * 30 + [8.0], [0.0] * 10]
    train(connect, name, phases, end, synchronous=synchronous)
    values = open_table(connect(), name).read(IDS)[0]
    np.testing.assert_allclose(values, 2 * sum(map(sum, phases)), rtol=1e-5)


@pytest.mark.parametrize("synchronous", [True, False])
def test_a_job_does_not_step_at_the_rate_of_the_job_before_it(connect, name, synchronous):
    reached = train(connect, name, [[1.0] * 100], "drain")
    table = open_table(connect(), name)
    before = table.read(IDS)[0]
    train(connect, name, [[0.0] * 20], "drain", synchronous=synchronous, first_step=reached * synchronous)
    assert (table.read(IDS)[0] == before).all()
