"""Keeps a table in training, since its rows do not age otherwise."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np

import embank
from harness.process import wait_until

SPARE_ID = 2**50


@contextmanager
def keep_training(address: str, name: str) -> Iterator[None]:
    """Has another client take steps on a table, with a gradient of zero for a row of its own."""
    is_over = threading.Event()

    def train() -> None:
        with embank.connect(address, timeout=120) as client:
            table = client.table(name)
            while not is_over.wait(0.02):
                table.update([SPARE_ID], np.zeros((1, table.dim), np.float32))

    with ThreadPoolExecutor(1) as pool:
        training = pool.submit(train)
        try:
            yield
        finally:
            is_over.set()
        training.result()


def expire_all_rows(client: embank.Client, name: str) -> None:
    """The row that was trained last never ages, so that one is a spare, which is deleted."""
    table = client.table(name)
    with keep_training(client.address, name):
        wait_until(lambda: table.read([SPARE_ID])[1][0] % 2**36 > 0, "the spare row is there")
        wait_until(lambda: client.table_stats(name)[0] == 1, "all other rows have expired")
    table.delete([SPARE_ID])


def age_all_rows(client: embank.Client, name: str) -> None:
    """Makes them so old that a `ttl` of 1 will remove them without any more training."""
    with embank.connect(client.address, timeout=120) as other:
        table = other.table(name, retention=embank.Retention(ttl=1000))
        client.flush()
        for _ in range(50):
            table.update([SPARE_ID], np.zeros((1, table.dim), np.float32))
            table.flush()
            table.read(np.arange(1000))  # So that every shard hears of the step.
            time.sleep(0.1)
        table.delete([SPARE_ID])
    for _ in range(2):  # Ages count only as far as the client has told each shard that it holds nothing.
        client.table(name).read(np.arange(1000))
