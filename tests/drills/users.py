"""The users of a cluster in a drill. They are threads of one process, which no mishap touches.

Their timeout outlasts every mishap, so an error breaks a promise just as a failed assertion does.
"""

import contextlib
import itertools
import multiprocessing
import os
import threading
import time
import traceback
import warnings
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import numpy as np

import embank
import embank.serving
from drills.books import Books, add_one, counters, require_between
from harness.process import PATIENCE_S, wait_until

IS_LONG = "DRILL_SEEDS" in os.environ
WORKERS_TOKEN = "the-workers-secret"
SHARED_TABLE = "shared"
S3_URL = "s3://bucket"
TTL_S = 3.0

Turns = Iterator[float]
"""A user yields after each turn, for how many seconds to rest."""


@dataclass
class Site:
    address: str
    env: dict[str, str]
    files: Path
    seed: int
    blackout_s: Synchronized
    """For how long no server has been running, at least. A blackout is counted at its start."""


class Users:
    """Every public method is a user."""

    def __init__(self, site: Site) -> None:
        self._site, self._books = site, Books(300)
        self._clients = contextlib.ExitStack()
        self._shared = counters(self._connect(), SHARED_TABLE)

    def thread(self, draw: np.random.Generator) -> Turns:
        """Shares its client and its cache with another."""
        books, table = self._books, self._shared
        while True:
            with books.adding_one(ids := draw.choice(books.ids, draw.integers(1, 100), replace=False)):
                add_one(table, ids)
                table.flush()
            least = books.acknowledged()
            require_between(least, table.read(books.ids)[0], books.begun, "a read")
            yield 0.01

    other_thread = thread

    def forker(self, draw: np.random.Generator) -> Turns:
        """Its children are born amid the other users' calls, and leave the flush to their exit."""

        def child(ids: np.ndarray) -> None:
            add_one(counters(embank.connect(self._site.address, timeout=PATIENCE_S), SHARED_TABLE), ids)

        while True:
            with self._books.adding_one(ids := draw.choice(self._books.ids, 50, replace=False)):
                process = multiprocessing.get_context("fork").Process(target=child, args=[ids], daemon=True)
                process.start()
                process.join(2 * PATIENCE_S)
                assert process.exitcode == 0, f"a forked child ended with {process.exitcode}"
            yield 0.3

    def large_job(self, draw: np.random.Generator) -> Turns:
        """Two synchronous hosts whose steps, in a long drill, are large enough for logs to be trimmed."""
        counts, exact = np.zeros(20_000 if IS_LONG else 200), embank.Staleness(slack=0)
        tables = [counters(self._connect(), "large", 128, staleness=exact) for _ in range(2)]
        jobs = [it.client.job("large", [it], host=host, hosts=2) for host, it in enumerate(tables)]
        while True:
            batches = [draw.choice(len(counts), draw.choice([10, len(counts)]), replace=False) for _ in jobs]
            for table, ids in zip(tables, batches, strict=True):
                require_between(counts[ids], table.lookup(ids), counts[ids], "a job's lookup")
                add_one(table, ids)
            for job, ids in zip(jobs, batches, strict=True):
                job.step()
                counts[ids] += 1
            yield 0.1

    def owner(self, draw: np.random.Generator) -> Turns:
        """Does all that can be done to a table, and so knows its rows exactly."""
        client, everything = self._connect(), np.arange(200)
        table, counts, versions = counters(client, "owned"), np.zeros(200), 0
        while True:
            ids = draw.choice(everything, 40, replace=False)
            match call := draw.choice(["update"] * 6 + ["overwrite", "delete"] * 2 + ["drop", "import"]):
                case "update":
                    add_one(table, ids)
                    table.flush()
                    counts[ids] += 1
                case "overwrite":
                    counts[ids] = draw.integers(100)
                    table.overwrite(ids, np.repeat(counts[ids, None], 4, 1).astype(np.float32))
                case "delete":
                    table.delete(ids)
                    counts[ids] = 0
                case "drop":
                    client.drop_table("owned")
                    table, counts[:], versions = counters(client, "owned"), 0, 0
                case "import":
                    weights = np.repeat(counts[::-1, None], 4, 1).astype(np.float32)
                    settings = {"optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros(), "progress": False}
                    client.import_table("owned", weights, overwrite=True, **settings)
                    table, counts, versions = client.table("owned"), counts[::-1].copy(), 0
            values, now = table.read(everything)
            require_between(counts, values, counts, f"a table after {call}")
            assert (now >= versions).all(), f"a version fell after {call}"
            versions = now
            yield 0.02

    def gatekeeper(self, draw: np.random.Generator) -> Turns:
        """Changes a `min_count`, which must hold for another client as soon as the call has returned."""
        operator, table = self._connect(), counters(self._connect(cache=0), "gated")
        counts = np.zeros(0)
        while True:
            min_count = int(draw.choice([1, 2]))
            operator.table("gated", retention=embank.Retention(min_count=min_count))
            add_one(table, len(counts) + np.arange(16))
            table.flush()
            counts = np.append(counts, [min_count == 1] * 16)
            require_between(counts, table.read(np.arange(len(counts)))[0], counts, "a table with a min_count")
            yield 0.2

    def mourner(self, draw: np.random.Generator) -> Turns:
        """Writes rows once. They must live for their `ttl`, blackouts aside, then go, and stay gone."""
        table = counters(self._connect(), "mortal", retention=embank.Retention(ttl=TTL_S))
        births, were_gone = np.zeros(0), np.zeros(0, bool)
        while True:
            began = time.monotonic() - self._site.blackout_s.value
            births, were_gone = np.append(births, [began] * 8), np.append(were_gone, [False] * 8)
            add_one(table, np.arange(len(births))[-8:])
            table.flush()
            blackout_s = self._site.blackout_s.value  # All of that is over when the read returns.
            values = table.read(np.arange(len(births)))[0]
            is_young = time.monotonic() - blackout_s - births < TTL_S
            require_between(is_young.astype(int), values, 1 - were_gone, "a table with a ttl")
            were_gone = values[:, 0] == 0
            self._first_rows_are_gone = lambda: not table.read(np.arange(8))[0].any()
            yield 0.1

    def saver(self, draw: np.random.Generator) -> Turns:
        """Saves to a folder or to a flaky S3, reads that back, and rolls its own table back."""
        client, books = self._connect(), self._books
        url = str(draw.choice([f"{S3_URL}/checkpoints", str(self._site.files / "checkpoints")]))
        table, count, ids = counters(client, "rolled"), 0, np.arange(100)
        while True:
            add_one(table, ids)
            count, least = count + 1, books.acknowledged()
            saved = client.checkpoint(url, full=draw.random() < 0.2, progress=False)
            most = books.begun.copy()
            embank.prune_checkpoints(url, keep=2)
            with embank.local(shards=1, timeout=PATIENCE_S) as spare:
                spare.restore(url, checkpoint=saved.id, tables=[SHARED_TABLE], progress=False)
                require_between(least, spare.table(SHARED_TABLE).read(books.ids)[0], most, "a checkpoint")
            add_one(table, ids)
            table.flush()
            client.restore(url, tables=["rolled"], overwrite=True, progress=False)
            table = client.table("rolled")
            counts = np.full(len(ids), count)
            require_between(counts, table.read(ids)[0], counts, "a table that was rolled back")
            yield 0.3

    def reader(self, draw: np.random.Generator) -> Turns:
        """Reads what a follower exports, which the mishaps kill too."""
        books, url = self._books, self._site.files / "served"
        wait_until((url / "index.json").exists, "there is an export")
        reader, seen = embank.serving.Reader(url), np.zeros(len(books.ids))
        self._reader_has_all = lambda: (
            reader.refresh() >= 0 and (reader.lookup(books.ids)[:, 0] == books.begun).all()
        )
        while True:
            reader.refresh()
            least = np.maximum(seen, books.acknowledged(before=reader.as_of.timestamp()))
            values = reader.lookup(books.ids)
            require_between(least, values, books.begun, "a reader")
            seen = values[:, 0]
            yield 0.1

    def intruder(self, draw: np.random.Generator) -> Turns:
        """Has only the workers' token, whichever node answers and however new it is."""
        client, url = self._connect(token=WORKERS_TOKEN), self._site.files / "stolen"
        table, sgd = client.table(SHARED_TABLE), embank.Sgd(lr=1.0)
        calls = {
            "drop": lambda: client.drop_table(SHARED_TABLE),
            "delete": lambda: table.delete(self._books.ids),
            "checkpoint": lambda: client.checkpoint(url, progress=False),
            "export": lambda: client.export(SHARED_TABLE, url, progress=False),
            "import": lambda: client.import_table(
                SHARED_TABLE, np.ones((1, 4), np.float32), optimizer=sgd, overwrite=True, progress=False
            ),
        }
        for name, call in itertools.cycle(calls.items()):
            with contextlib.suppress(embank.Denied):
                call()
                raise AssertionError(f"the workers' token was enough to {name}")
            yield 0.1

    def _connect(self, cache: int = 1 << 26, **settings) -> embank.Client:
        config = embank.CacheConfig(bytes=cache)
        client = embank.connect(self._site.address, timeout=PATIENCE_S, cache=config, **settings)
        return self._clients.enter_context(client)

    def _finish(self) -> None:
        books = self._books
        require_between(books.begun, self._shared.read(books.ids)[0], books.begun, "the table at the end")
        wait_until(self._first_rows_are_gone, "old rows expire")
        wait_until(self._reader_has_all, "the reader has all updates")


NAMES = [name for name in vars(Users) if not name.startswith("_")]


def run(site: Site, pipe: Connection) -> None:
    """Answers "turns" with each user's so far, or with the first failure. Any other word ends it."""
    os.environ.update(site.env, TMPDIR=str(site.files))
    warnings.simplefilter("ignore", embank.StalenessWarning)
    users, turns, failures, is_over = Users(site), Counter(), [], threading.Event()

    def live(name: str) -> None:
        try:
            for rest_s in getattr(users, name)(np.random.default_rng([site.seed, NAMES.index(name)])):
                turns[name] += 1
                if is_over.wait(rest_s):
                    return
        except BaseException:
            failures.append(f"{name}, at {time.strftime('%T')}: {traceback.format_exc()}")

    threads = [threading.Thread(target=live, args=[name]) for name in NAMES]
    for thread in threads:
        thread.start()
    while pipe.recv() == "turns":
        pipe.send(failures[0] if failures else turns.copy())
    is_over.set()
    for thread in threads:
        thread.join()
    try:
        users._finish()
    except BaseException:
        failures.append(traceback.format_exc())
    pipe.send(failures[0] if failures else turns)
    pipe.recv()
