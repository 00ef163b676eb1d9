"""A job that trains in windows, with a thread for each trainer, and the same rule as one NumPy loop."""

import hashlib
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

import embank
from checkpoints.test_under_load import shard_of
from harness.process import PATIENCE_S

STRIDE, ROWS = 4, 360
ALL_IDS = np.arange(ROWS, dtype=np.uint64)
LEASED = embank.Staleness(stride=STRIDE)
# No lease outlasts a window, and no step is damped. At this slack, two occurrences make no row hot.
PLAIN = embank.Staleness(slack=0.09, stride=STRIDE, write_bound=2 * STRIDE, adaptive=False)
TABLES = [(8, embank.RowwiseAdagrad(lr=0.05)), (3, embank.Adagrad(lr=0.1))]


def batch(rank: int, ranks: int, step: int) -> np.ndarray:
    """A row occurs once in a window, and is cold, or else at least 64 times, and is hot."""
    rare = np.arange(ROWS).reshape(STRIDE, -1)[step % STRIDE][rank::ranks]
    busy = np.random.default_rng(step // 5).choice(ROWS, 24)[(rank + step) % 2 :: 2]
    return np.concatenate([rare, busy.repeat(64)])


def gradients(ids: np.ndarray, rows: np.ndarray, step: int) -> np.ndarray:
    """They depend on the rows, so a stale row changes the result."""
    return (rows - np.sin(ids[:, None] + np.arange(rows.shape[1]) + step / 8)).astype(np.float32) / 64


class Sum:
    """An all-reduce among threads."""

    def __init__(self, ranks: int) -> None:
        self.barrier, self.given = threading.Barrier(ranks, timeout=PATIENCE_S), [np.zeros(0)] * ranks

    def __call__(self, rank: int, floats: np.ndarray) -> None:
        self.given[rank] = floats.copy()
        self.barrier.wait()
        floats[:] = sum(self.given)
        self.barrier.wait()


@dataclass
class Trainer:
    rank: int
    ranks: int
    job: embank.Job
    all_reduce: Callable[[np.ndarray], None]
    step: int = 0
    announced: int = 0
    """The last step whose batch it has announced."""
    served: bytes = b""
    """A digest of every row that it was served."""

    def announce(self) -> None:
        for step in range(max(self.announced, self.step) + 1, self.step + self.job.steps_ahead + 1):
            for table in self.job.tables:
                table.prefetch(batch(self.rank, self.ranks, step), step - self.step)
            self.announced = step

    def updates(self) -> list[tuple[embank.Table, np.ndarray, np.ndarray]]:
        ids = batch(self.rank, self.ranks, self.step)
        found = [table.lookup(ids) for table in self.job.tables]
        self.served = hashlib.sha256(self.served + b"".join(map(bytes, found))).digest()
        self.announce()
        return [
            (it, ids, gradients(ids, rows, self.step))
            for it, rows in zip(self.job.tables, found, strict=True)
        ]

    def train(self, steps: int) -> None:
        for _ in range(steps):
            self.job.step(self.updates())
            self.step += 1

    def drain(self) -> None:
        self.job.drain()
        self.announced = 0


class Team:
    """All trainers of a job whose hosts have these `sizes`. Its last table may have other bounds."""

    def __init__(
        self,
        connect,
        name: str,
        sizes: Sequence[int],
        staleness=LEASED,
        job_name="",
        last_staleness=None,
        **options,
    ) -> None:
        places = [(host, trainer) for host, size in enumerate(sizes) for trainer in range(size)]
        self.sum, self.trainers = Sum(len(places)), []
        for rank, (host, trainer) in enumerate(places):
            client = connect()
            tables = [
                client.table(
                    f"{name}-{dim}", dim, optimizer=it, init=embank.Normal(std=0.1), staleness=bounds
                )
                for (dim, it), bounds in zip(TABLES, [staleness, last_staleness or staleness], strict=True)
            ]
            job = client.job(
                job_name or name,
                tables,
                host=host,
                hosts=len(sizes),
                trainer=trainer,
                trainers=sizes[host],
                all_reduce=lambda floats, rank=rank: self.trainers[rank].all_reduce(floats),
                **{"skip_ramp": True} | options,
            )
            self.trainers.append(
                Trainer(rank, len(places), job, lambda floats, rank=rank: self.sum(rank, floats))
            )
        self.job = self.trainers[0].job

    def each(self, call: Callable[[Trainer], object]) -> list:
        def run(trainer: Trainer) -> object:
            try:
                return call(trainer)
            except threading.BrokenBarrierError:
                return None  # Another trainer has the error that matters.
            except BaseException:
                self.sum.barrier.abort()
                raise

        with ThreadPoolExecutor(len(self.trainers)) as pool:
            results = list(pool.map(run, self.trainers))
        assert not self.sum.barrier.broken, "the trainers have not all called the all-reduce"
        return results

    def train(self, steps: int) -> None:
        self.each(lambda it: it.train(steps))

    def rows(self) -> list[np.ndarray]:
        return [table.read(ALL_IDS)[0] for table in self.job.tables]

    def finish(self) -> tuple[list[bytes], list[bytes]]:
        """Drains and closes. Returns the tables' bits, and digests of all that was served."""
        self.each(Trainer.drain)
        bits = list(map(bytes, self.rows()))
        self.each(lambda it: it.job.close())
        return bits, [it.served for it in self.trainers]


def reference(
    table: embank.Table, first_rows: np.ndarray, shards: int, ranks: int, steps: int, entry: int, void=()
):
    """A `PLAIN` table's rows after so many steps. Windows begin with the second, whose number is `entry`."""
    optimizer, dim, homes = table.optimizer, table.dim, shard_of(table.name, ALL_IDS, shards).astype(int)

    def stepped(rows: np.ndarray, sums: np.ndarray) -> np.ndarray:
        is_rowwise = isinstance(optimizer, embank.RowwiseAdagrad)
        squares = rows[:, dim:] + (np.mean(sums**2, axis=1, keepdims=True) if is_rowwise else sums**2)
        return np.hstack([rows[:, :dim] - optimizer.lr * sums / (np.sqrt(squares) + optimizer.eps), squares])

    def ids_of(step: int) -> np.ndarray:
        return np.concatenate([batch(rank, ranks, step) for rank in range(ranks)])

    def sums_of(rows: np.ndarray, step: int) -> np.ndarray:
        ids, sums = ids_of(step), np.zeros((ROWS, dim))
        np.add.at(sums, ids, gradients(ids, rows[ids, :dim], step) * (step not in void))
        return sums

    def are_busy(steps: range) -> np.ndarray:
        return sum(np.bincount(ids_of(step), minlength=ROWS) for step in steps if step > 0) > 1

    on_shards = np.hstack([first_rows, np.full((ROWS, dim), optimizer.initial_accumulator)])
    on_shards = stepped(on_shards, sums_of(on_shards, 0))
    told, served, anchors = on_shards.copy(), on_shards.copy(), on_shards.copy()
    held, is_hot = np.zeros((ROWS, dim)), np.zeros(ROWS, bool)
    for step in range(1 - STRIDE, steps + STRIDE):
        if 0 < step < steps:
            sums = sums_of(served, step)
            served[is_hot] = stepped(served, sums)[is_hot]
            held += sums
        turns = (entry + step - 1 + homes * STRIDE // max(shards, STRIDE)) % STRIDE == 0
        moves = served - anchors
        served[turns] = anchors[turns] = (told + moves)[turns]
        on_shards[turns] = np.where(is_hot[:, None], on_shards + moves, stepped(on_shards, held))[turns]
        told[turns], held[turns] = on_shards[turns], 0
        is_hot[turns] = are_busy(range(step + 1, step + 1 + STRIDE))[turns] if step + STRIDE > 0 else False
    return on_shards[:, :dim]
