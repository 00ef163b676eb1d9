"""A load whose every update can be accounted for, to the bit.

The table is trained by SGD at rate 1 from zeros, and each worker pushes -1 in a column of its own.
So a cell counts the updates of one worker to one row, and a row's version is the sum of its cells.
"""

import threading
import time
from typing import Any

import numpy as np

import embank
from harness.process import PATIENCE_S, wait_until


class Load:
    """Workers that train from entering a `with` block until leaving it, when the books are checked.

    Every lookup on the way is checked too, and any error that a worker sees fails the test. Odd
    workers cache and even ones do not, unless `cached` says otherwise.
    """

    def __init__(
        self,
        address: str,
        workers: int = 4,
        rows: int = 20_000,
        batch: int = 256,
        *,
        dim: int = 16,
        cached: bool | None = None,
        pause_s: float = 0.002,
        **connect: Any,
    ) -> None:
        self.connect = lambda cached=False: embank.connect(
            address, timeout=PATIENCE_S, cache=embank.CacheConfig(bytes=cached << 24), **connect
        )
        self._dim, self._batch, self._pause_s = max(dim, workers), batch, pause_s
        edges = np.array([0, 2**63, 2**64 - 1], np.uint64)
        scattered = np.random.default_rng(0).integers(2**64, size=rows - len(edges), dtype=np.uint64)
        self.ids = np.concatenate([edges, scattered])
        self.accepted = np.zeros((rows, workers), np.int64)
        self.step_ends: list[list[float]] = [[] for _ in range(workers)]
        self._failures: list[BaseException] = []
        self._stopping = threading.Event()
        self._threads = [
            threading.Thread(target=self._guarded, args=(w, w % 2 if cached is None else cached), daemon=True)
            for w in range(workers)
        ]

    def __enter__(self) -> "Load":
        for thread in self._threads:
            thread.start()
        self.advance()
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        if failure is None and not self._stopping.is_set():
            self.finish()
        self._stopping.set()

    def finish(self) -> None:
        """Stop the workers, which flush, and check the books."""
        self._stopping.set()
        for thread in self._threads:
            thread.join()
        self._raise_failure()
        self.check()

    def advance_for(self, seconds: float) -> None:
        """Wait for steps that begin at least `seconds` from now, such as after every lease has run out."""
        time.sleep(seconds)
        self.advance()

    def advance(self, steps: int = 50) -> None:
        """Wait until every worker has made `steps` more steps, which takes every shard."""
        goals = [len(ends) + steps for ends in self.step_ends]

        def there() -> bool:
            self._raise_failure()
            return all(len(ends) >= goal for ends, goal in zip(self.step_ends, goals, strict=True))

        wait_until(there, "training goes on")

    def check(self) -> None:
        """With the workers flushed, the shards must hold exactly what they were given."""
        with self.connect() as client:
            values, versions = self.table(client).read(self.ids)
        surplus = values[:, : self.accepted.shape[1]] - self.accepted
        lost, repeated = -surplus[surplus < 0].sum(), surplus[surplus > 0].sum()
        assert not surplus.any(), f"of {self.accepted.sum()} updates, {lost} lost and {repeated} repeated"
        assert (versions == self.accepted.sum(axis=1)).all(), "versions do not count the updates"

    def table(self, client: embank.Client) -> embank.Table:
        settings = {"optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros()}
        # Otherwise clients that share a table without a job would hold nothing back.
        return client.table("oracle", dim=self._dim, staleness=embank.Staleness(adaptive=False), **settings)

    def _guarded(self, worker: int, cached: bool) -> None:
        try:
            with self.connect(cached) as client:
                self._train(worker, self.table(client))
        except BaseException as failure:
            self._failures.append(failure)

    def _train(self, worker: int, table: embank.Table) -> None:
        random = np.random.default_rng(worker)
        seen = np.zeros(len(self.ids), np.uint64)
        while not self._stopping.wait(self._pause_s):
            # Skewed, so that workers contend for some rows while others are still being created.
            rows = np.unique((len(self.ids) * random.random(self._batch) ** 3).astype(np.int64))
            values, versions = table.lookup(self.ids[rows], versions=True)
            assert (values[:, worker] == self.accepted[rows, worker]).all(), "own updates are not read once"
            assert (versions >= seen[rows]).all(), "a version fell"
            seen[rows] = versions
            gradients = np.zeros_like(values)
            gradients[:, worker] = -1
            table.update(self.ids[rows], gradients)
            self.accepted[rows, worker] += 1
            self.step_ends[worker].append(time.monotonic())
        table.flush()
        assert table.stats().updates_acknowledged == self.accepted[:, worker].sum()

    def _raise_failure(self) -> None:
        if self._failures:
            raise self._failures[0]
