"""Whenever a trainer goes wrong, and however, the other hosts of its job and other jobs train on unharmed.

The vandal has sockets to its agent and memory in common with it, and knows nothing of what they carry.
"""

import contextlib
import ctypes
import mmap
import os
import random
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from trainers import IDS, agent_of, agent_sockets, shared_pages_in_use, step

import embank
from harness import wait_until
from harness.process import is_running

# A few wrong bytes turn none of these into one of `IDS`.
VANDALS_IDS = np.arange(2000) + 0x0123_4567_89AB_8000
NEIGHBOURS_IDS = IDS + 1000
OTHER_JOBS_IDS = IDS + 2000


def babble(draw: random.Random) -> None:
    junk = draw.randbytes(draw.choice([1, 3, 40, 5000]))
    draw.choice(agent_sockets()).sendall(draw.choice([b"", len(junk).to_bytes(4, "little")]) + junk)


def scribble(draw: random.Random) -> None:
    junk = draw.choice([draw.randbytes(64), b"\xff" * 64, bytes(64)])
    page = draw.choice(shared_pages_in_use())
    ctypes.memmove(page + draw.randrange(mmap.PAGESIZE - len(junk)), junk, len(junk))


def hang_up(draw: random.Random) -> None:
    draw.choice(agent_sockets()).shutdown(draw.choice([socket.SHUT_RD, socket.SHUT_WR]))


def die(_: random.Random) -> None:
    os.kill(os.getpid(), signal.SIGKILL)


HARMS = [babble, scribble, hang_up, die]


def vandalise(table: embank.Table, harm: int, seed: int) -> None:
    """Trains, while another thread does some harm at random moments of the calls. Ends by dying."""
    draw = random.Random(seed)

    def do_harm() -> None:
        time.sleep(draw.uniform(0, 0.3))
        try:
            for _ in range(200):
                with contextlib.suppress(OSError, IndexError):  # It may have lost its agent already.
                    HARMS[harm](draw)
                time.sleep(draw.uniform(0, 0.002))
        finally:
            die(draw)

    step(table, ids=VANDALS_IDS)
    threading.Thread(target=do_harm).start()
    while True:
        with contextlib.suppress(embank.Error, ValueError):
            table.prefetch(VANDALS_IDS, steps_ahead=2)
            step(table, ids=VANDALS_IDS)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("harm", range(len(HARMS)), ids=[it.__name__ for it in HARMS])
@pytest.mark.filterwarnings("ignore::embank.StalenessWarning")
def test_a_trainer_that_goes_wrong_at_any_moment_harms_no_other_host_or_job(start, join, name, harm, seed):
    free = {"hosts": 2, "synchronous": False, "trainers": 2}
    vandal, neighbour = start(host=1, trainer=0, **free), join(host=1, trainer=1, **free)
    other_host = [join(host=0, trainer=it, **free) for it in range(2)]
    other_job = [join(job=f"{name}-other", trainer=it, trainers=2) for it in range(2)]
    agent, job, steps = agent_of(neighbour), neighbour.job, 0

    def keep_company() -> None:
        with pytest.raises(embank.JobEnded, match="trainer 0 of host 1"):
            while True:
                step(neighbour, ids=NEIGHBOURS_IDS)

    vandal.begin(f"__import__('test_hostile_trainer').vandalise(table, {harm}, {seed})")
    with ThreadPoolExecutor() as pool:
        company, steps_after = pool.submit(keep_company), 0
        while steps_after < 20:
            assert (other_job[0].lookup(OTHER_JOBS_IDS) == 2 * steps).all()
            step(*other_job, ids=OTHER_JOBS_IDS)
            step(*other_host)
            steps, steps_after = steps + 1, steps_after + company.done()
        company.result()

    for table in *other_host, *other_job:
        table.job.drain()
    assert (neighbour.read(np.concatenate([IDS, OTHER_JOBS_IDS]))[0] == 2 * steps).all()
    job.close()
    assert job.next_step > 0 and (neighbour.read(NEIGHBOURS_IDS)[0] == job.next_step).all()
    vandal.kill()
    wait_until(lambda: not is_running(agent), "the agent exits")
