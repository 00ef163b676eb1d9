"""Keeps a table in training, since its rows do not age otherwise."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np

import embank


@contextmanager
def keep_training(address: str, name: str) -> Iterator[None]:
    """Has another client take steps on a table, with batches that happen to have none of its rows."""
    is_over = threading.Event()

    def train() -> None:
        with embank.connect(address, timeout=120) as client:
            table = client.table(name)
            while not is_over.wait(0.02):
                table.update(np.zeros(0, np.int64), np.zeros((0, table.dim), np.float32))

    with ThreadPoolExecutor(1) as pool:
        training = pool.submit(train)
        try:
            yield
        finally:
            is_over.set()
        training.result()
