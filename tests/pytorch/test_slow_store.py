"""Those who wait for a save or a roll-back go on waiting for as long as it gets further, and no longer."""

import itertools
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial

import numpy as np
import pytest
import torch.distributed as dist
from ranks import on_ranks

import embank
from embank.torch import Embedding, Optimizer, resume, save
from harness.faulty_s3 import FaultyS3

URL = "s3://models/ads"
TIMEOUT_S = 6
FILES = 8  # Of the one shard. Each takes over a second to read, so all together outlast the timeout.


@pytest.fixture
def s3(monkeypatch):
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.fixture
def table(s3, tmp_path):
    """It has been saved to `tmp_path`, and its files are slow to read from now on."""
    seen = [""]

    def delay(method, key, stage):
        if (method, stage) == ("GET", "before") and key.endswith(".rows") and key != seen[-1]:
            seen.append(key)
            time.sleep(1.1)

    with embank.local(shards=1) as client:
        client.import_table("ads", np.ones((9000, 4), np.float32), optimizer=embank.Sgd(1.0))
        table = client.table("ads")
        for step in range(FILES):
            table.update([step], np.ones((1, 4), np.float32))
            save(tmp_path, {"model": Embedding(table), "step": 1}, tables_url=URL)
        s3.fault = delay
        yield table


def impatient_group():
    dist.barrier()
    return dist.new_group(timeout=timedelta(seconds=TIMEOUT_S))


def save_and_roll_back(folder, table, rank):
    state, group, times = {"model": Embedding(table)}, impatient_group(), [time.monotonic()]
    save(folder, state | {"step": 2}, tables_url=URL, group=group)
    times.append(time.monotonic())
    table.overwrite([rank], np.zeros((1, 4), np.float32))  # Or there would be nothing to roll back.
    assert resume(folder, state, tables="roll back", trains=["ads"], group=group) == {"step": 2}
    return np.diff([*times, time.monotonic()]).tolist()


def test_a_save_and_a_roll_back_outlast_the_groups_timeout(table, tmp_path):
    took = on_ranks(2, partial(save_and_roll_back, tmp_path), table, tmp_path)
    assert min(took[1]) > TIMEOUT_S


def save_in_vain(folder, table, rank):
    with pytest.raises(RuntimeError, match="Timed out" if rank else None):
        save(folder, {"model": Embedding(table)}, step=2, tables_url=URL, group=impatient_group())
    (folder / "gave-up").touch()


def test_the_ranks_time_out_if_a_save_gets_no_further(s3, table, tmp_path):
    def hang(method, key, stage):
        while key.endswith(".rows") and not os.path.exists(tmp_path / "gave-up"):
            time.sleep(0.1)

    s3.fault = hang
    on_ranks(2, partial(save_in_vain, tmp_path), table, tmp_path)


def save_until_interrupted(folder, table, rank):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    (folder / f"pid-{rank}").write_text(str(os.getpid()))
    model = Embedding(table)
    optimizer = Optimizer(model)
    with pytest.raises(KeyboardInterrupt):
        save(folder, {"model": model}, step=2, tables_url=URL)
    optimizer.step()
    optimizer.drain()


def test_ctrl_c_on_the_first_rank_ends_the_save_on_all(s3, table, tmp_path):
    delay, once = s3.fault, threading.Lock()

    def interrupt(method, key, stage):
        if method == "GET" and key.endswith(".rows") and once.acquire(blocking=False):
            os.kill(int((tmp_path / "pid-0").read_text()), signal.SIGINT)
        delay(method, key, stage)

    s3.fault = interrupt
    on_ranks(2, partial(save_until_interrupted, tmp_path), table, tmp_path)


def save_until_signalled(folder, table, rank):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    (folder / f"pid-{rank}").write_text(str(os.getpid()))
    model = Embedding(table)
    optimizer = Optimizer(model)
    with pytest.raises((KeyboardInterrupt, SystemExit)) as raised:
        save(folder, {"model": model}, step=2, tables_url=URL)
    assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
    optimizer.step()
    optimizer.drain()
    return raised.typename


@pytest.mark.parametrize(
    ("number", "ranks", "raised"),
    [
        (signal.SIGINT, [1, 0], "KeyboardInterrupt"),
        (signal.SIGINT, [1], "KeyboardInterrupt"),
        (signal.SIGTERM, [0], "SystemExit"),
    ],
    ids=["ctrl-c on all", "ctrl-c on one that waits", "a handler that exits"],
)
def test_a_signal_in_a_save_raises_on_all_ranks(s3, table, tmp_path, number, ranks, raised):
    delay, seen = s3.fault, set()

    def interrupt(method, key, stage):
        if method == "GET" and key.endswith(".rows") and key not in seen:
            seen.add(key)
            # By the third file every rank has long been waiting.
            for rank in ranks if len(seen) == 3 else ():
                os.kill(int((tmp_path / f"pid-{rank}").read_text()), number)
        delay(method, key, stage)

    s3.fault = interrupt
    assert on_ranks(2, partial(save_until_signalled, tmp_path), table, tmp_path) == [raised] * 2


def test_a_second_save_waits_for_a_first_that_outlasts_its_timeout(s3, table, tmp_path):
    delay, has_begun = s3.fault, threading.Event()
    s3.fault = lambda *request: has_begun.set() or delay(*request)
    with embank.connect(table.client.address, timeout=TIMEOUT_S) as other, ThreadPoolExecutor(1) as pool:
        state = {"model": Embedding(other.table("ads"))}
        first = pool.submit(save, tmp_path, {"model": Embedding(table), "step": 2}, tables_url=URL)
        assert has_begun.wait(60)
        save(tmp_path, state | {"step": 3})
        first.result()
        assert resume(tmp_path, state, tables="keep going") == {"step": 3}


def wait_for_a_stuck_save_beside_another_transfer(folder, table, rank):
    def export_all_the_time():
        for number in itertools.takewhile(lambda _: not (folder / "gave-up").exists(), itertools.count()):
            table.client.export("other", folder / f"export-{number}")
            time.sleep(0.2)

    table.client.table("other", 1).overwrite([0], [[1]])
    with ThreadPoolExecutor(1) as pool:
        exports = pool.submit(export_all_the_time if rank == 0 else int)
        try:
            save_in_vain(folder, table, rank)
        finally:
            (folder / "gave-up").touch()
        exports.result()


def test_another_threads_transfer_does_not_keep_them_waiting(s3, table, tmp_path):
    deadline = []

    def hang(method, key, stage):
        while key.endswith(".rows") and not os.path.exists(tmp_path / "gave-up"):
            deadline.append(deadline[0] if deadline else time.monotonic() + 4 * TIMEOUT_S)
            if time.monotonic() > deadline[0]:
                return
            time.sleep(0.1)

    s3.fault = hang
    on_ranks(2, partial(wait_for_a_stuck_save_beside_another_transfer, tmp_path), table, tmp_path)


def test_trainers_with_no_process_group_step_on_after_saves_that_outlast_their_timeout(table, tmp_path):
    def train(host):
        with embank.connect(table.client.address, timeout=TIMEOUT_S) as client:
            model = Embedding(client.table("ads"))
            with client.job("run", model.tables, host=host, hosts=2) as job:
                both_are_there.wait()
                job.step([(model.table, [100], np.ones((1, 4), np.float32))])
                save(tmp_path, {"model": model}, tables_url=URL)
                job.step()
                job.drain()

    both_are_there = threading.Barrier(2)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(train, range(2)))
