"""The recorder. A *lane* is a process that owns some tables, drives trainers in other processes, and records their calls.

An *exact* lane takes tables of all optimizers, widths and storages through jobs, overwrites, deletions, resets,
checkpoints, restores, imports, exports and versions, one at a time. A *twin* lane also plays all that on a calm cluster.
A `big` or `many` in their names gives them large tables, or many. A *solo* lane mixes all calls of one client.
An *age* lane watches rows expire. A *count* lane runs jobs whose members change and die, beside checkpoints, deltas and versions, on tables that count
each trainer's updates in a column of its own.
"""

import contextlib
import dataclasses
import logging
import os
import pickle
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
import warnings
import zlib
from collections import Counter
from multiprocessing.connection import Connection, Pipe
from pathlib import Path

import _check
import numpy as np
from _check import batch, ids_of, rate
from _net import EMBANK, now

import embank
import embank.serving

CLIENTS, TABLES, CALLS = {}, {}, Counter()


def described(error):
    more = {key: getattr(error, key) for key in ("refused", "unknown", "hosts") if hasattr(error, key)}
    reason = type(error.reason).__name__ if isinstance(error, embank.UpdatesLost) else None
    return {"error": type(error).__name__, "message": str(error), "reason": reason, **more}


def insist(kind, function, patience=150):
    """Repeats a call that timed out, as the documents allow."""
    deadline = now() + patience
    while True:
        CALLS[kind] += 1
        try:
            return function()
        except embank.Unavailable:
            CALLS["(timed out)"] += 1
            if now() > deadline:
                raise


# What the trainers' processes do.


def connect(address, settings, cache, timeout):
    if address in CLIENTS:
        with contextlib.suppress(embank.Error):
            CLIENTS.pop(address).close()
    CLIENTS[address] = insist("connect", lambda: embank.connect(address, timeout=timeout, cache=cache))
    TABLES[address] = dict(zip(settings, insist("table", lambda: CLIENTS[address].table_many(settings))))


def reopen(address, names):
    for name in names:
        insist("reopen", TABLES[address][name].reopen)


def on_table(address, name, method, *args):
    CALLS[method] += 1
    getattr(TABLES[address][name], method)(*args)


def train(address, plan, rank):
    client, tables, looks = CLIENTS[address], [TABLES[address][name] for name in plan["tables"]], []
    job = plan["places"] and insist(
        "job", lambda: client.job(plan["name"], tables, first_step=plan["first"], **plan["places"][rank])
    )
    batches = [
        [(t, *b) for t in tables if (b := batch(plan, rank, step, t.name, t.dim))]
        for step in range(plan["steps"])
    ]
    with job or contextlib.nullcontext():
        for step, parts in enumerate(batches):
            rows = insist("lookup", lambda: client.lookup_many([(t, ids_of(i)) for t, i, _ in parts]))
            looks.append(
                {t.name: (zlib.crc32(r.tobytes()), r[:16].copy()) for (t, _, _), r in zip(parts, rows)}
            )
            if plan["ahead"] and step + plan["ahead"] < len(batches):
                CALLS["prefetch"] += 1
                client.prefetch_many(
                    [(t, ids_of(i)) for t, i, _ in batches[step + plan["ahead"]]], plan["ahead"]
                )
            updates, rates = (
                [(t, ids_of(i), g) for t, i, g in parts],
                [rate(plan, step, t.optimizer) for t, _, _ in parts],
            )
            insist("step", lambda: (job.step if job else client.update_many)(updates, lr=rates))
            if step in plan["drains"]:
                insist("drain", job.drain if job else client.flush)
                if job and plan["interlude"]:
                    interlude(address, plan, rank, job, tables[0])
        insist("drain", job.drain if job else client.flush)
        return {"looks": looks, "next": job.next_step if job else plan["first"]}


def interlude(address, plan, rank, job, table):
    """What the documents let a drained job do, in the way that they give."""

    def barrier(name):
        (folder := Path(plan["folder"], f"{plan['name']}-{zlib.crc32(address.encode())}-{name}")).mkdir(
            exist_ok=True
        )
        (folder / str(rank)).touch()
        deadline = now() + 30
        while len(list(folder.iterdir())) < len(plan["places"]):
            if now() > deadline:
                raise embank.Unavailable("another trainer has failed")
            time.sleep(0.005)

    rows, values = _check.overwritten(plan, table.name, table.dim)
    CALLS[plan["interlude"]] += 1
    barrier("before")
    if plan["interlude"] == "overwrite":
        table.overwrite(ids_of(rows[: None if rank == 0 else 0]), values[: None if rank == 0 else 0])
    elif plan["interlude"] == "delete":
        table.delete(ids_of(rows))
    elif plan["interlude"] == "regroup":
        place = dict(term=1, host=(job.host + 1) % job.hosts, hosts=job.hosts, first_step=job.next_step // 2)
        insist("regroup", lambda: job.regroup(**place))
    elif rank == 0:
        table.reset_state()
    barrier("after")
    if plan["interlude"] == "reset_state" and rank:
        insist("reopen", table.reopen)
    barrier("end")


def count(address, plan, column, machine, trainer, trainers):
    """One trainer's life in a count lane. Each call is written down at once, so that a kill loses nothing."""
    file = os.open(f"{plan['folder']}/{column}.rec", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def note(kind, **fields):
        os.write(
            file, pickle.dumps({"kind": kind, "column": column, "machine": machine, "t1": now(), **fields})
        )

    def call(kind, function, keep=None, **fields):
        t0 = now()
        try:
            result = function()
        except Exception as error:
            note(kind, t0=t0, **described(error), **fields)
            raise
        note(kind, t0=t0, error=None, **(keep(result) if keep else {}), **fields)
        return result

    def members():
        return pickle.loads(Path(plan["folder"], "term").read_bytes())

    connect(address, dict.fromkeys(plan["tables"], {}), plan["cache"], plan["timeout"])
    client, tables, job, draw = (
        CLIENTS.pop(address),
        list(TABLES[address].values()),
        None,
        np.random.default_rng([plan["seed"], column]),
    )
    upcoming = [
        np.unique((plan["rows"] * draw.random(plan["batch"]) ** 4).astype(np.int32)) for _ in range(3)
    ]
    (term, machines), must_drain, is_over = members(), False, threading.Event()

    def evaluate():
        while not is_over.wait(0.02):
            rows = np.unique((plan["rows"] * np.random.random(40) ** 4).astype(np.int32))
            with contextlib.suppress(embank.Error):
                keep = lambda got: {"values": got[0], "versions": got[1]}
                call(
                    "side lookup",
                    lambda: tables[0].lookup(ids_of(rows), versions=True),
                    keep,
                    rows=rows,
                    table=tables[0].name,
                )
                call("side read", lambda: tables[0].read(ids_of(rows)), keep, rows=rows, table=tables[0].name)

    (evaluator := threading.Thread(target=evaluate if plan["threads"] else None)).start()
    try:
        while machine in machines:
            try:
                place = dict(
                    host=machines.index(machine), hosts=len(machines), term=term, first_step=term * 10000
                )
                if plan["mode"] != "plain" and not job:
                    more = dict(
                        trainer=trainer,
                        trainers=trainers,
                        synchronous=plan["mode"] == "sync",
                        host_timeout=plan["host_timeout"],
                    )
                    job = call("job", lambda: client.job(plan["name"], tables, **place, **more))
                    if trainers > 1 and trainer == 0:
                        Path(plan["folder"], f"agent{machine}").write_text(str(tables[0].stats().agent.pid))
                elif job and job.term != term:
                    call("regroup", lambda: job.regroup(**place))
                    must_drain = False
                while (latest := members())[0] == term:
                    if must_drain:
                        must_drain = call("drain", job.drain)
                    rows, gradients = upcoming[0], np.zeros((len(upcoming[0]), plan["dim"]), np.float32)
                    gradients[:, column] = -1
                    for table in tables:
                        keep = lambda got: {"values": got[0].astype(np.float32), "versions": got[1]}
                        call(
                            "lookup",
                            lambda: table.lookup(ids_of(rows), versions=True),
                            keep,
                            rows=rows,
                            table=table.name,
                        )
                    if plan["ahead"]:
                        call(
                            "prefetch",
                            lambda: client.prefetch_many(
                                [(t, ids_of(upcoming[plan["ahead"]])) for t in tables], plan["ahead"]
                            ),
                        )
                    updates = [(t, ids_of(rows), gradients) for t in tables]
                    if job and plan["in_two_calls"]:
                        if not job.updates_in_step:
                            note("begin step", rows=rows)
                            call("update", lambda: client.update_many(updates), rows=rows)
                        call("end of step", job.step)
                    else:
                        note("begin step", rows=rows)
                        call("step", lambda: (job.step if job else client.update_many)(updates), rows=rows)
                    must_drain = job and job.next_step % plan["drains"] == 7
                    upcoming = [
                        *upcoming[1:],
                        np.unique((plan["rows"] * draw.random(plan["batch"]) ** 4).astype(np.int32)),
                    ]
                    if draw.random() < plan["flushes"]:
                        call("flush", client.flush)
                    time.sleep(0.01)
                term, machines = latest
            except embank.Unavailable:
                time.sleep(0.05)
    except (embank.Error, ValueError):
        pass
    is_over.set()
    evaluator.join()
    with contextlib.suppress(embank.Error):
        call("close", client.close)


def serve(fd):
    warnings.simplefilter("ignore", embank.StalenessWarning)
    line = Connection(fd)
    with contextlib.suppress(EOFError):
        while True:
            name, args = line.recv()
            try:
                reply = None, globals()[name](*args)
            except BaseException as error:
                reply = described(error) | {"trace": traceback.format_exc()}, None
            line.send((*reply, CALLS))
            CALLS.clear()


class Failed(Exception):
    """Some trainers' calls raised."""


class Worker:
    def __init__(self, prefix):
        self.line, far = Pipe()
        self.process = subprocess.Popen(
            [*prefix, sys.executable, __file__, str(far.fileno())], pass_fds=[far.fileno()]
        )
        far.close()

    def ask(self, name, *args):
        self.line.send((name, args))
        return self


def answers(workers):
    replies = [worker.line.recv() for worker in list(workers)]
    for reply in replies:
        CALLS.update(reply[2])
    if errors := [reply[0] for reply in replies if reply[0]]:
        raise Failed(errors)
    return [reply[1] for reply in replies]


# The lanes.


class Lane:
    def __init__(self, name, seed, out, address, twin_address, hosts, mutate):
        self.name, self.draw, self.out, self.address, self.hosts = (
            name,
            random.Random(f"{seed} {name}"),
            out,
            address,
            hosts,
        )
        self.addresses = [address, twin_address] if name.startswith("twin") else [address]
        self.operators = {
            it: insist("connect", lambda: embank.connect(it, timeout=40)) for it in self.addresses
        }
        self.operator, self.files, self.serial = self.operators[address], out / "disks/files" / name, 0
        self.files.mkdir()
        self.checker, self.faults, self.followers, self.reader = _check.Checker(mutate), Counter(), {}, None
        self.checkpoints, self.versions = str(self.files / "checkpoints"), str(self.files / "versions")

    def say(self, *words):
        with (self.out / "timeline").open("a") as file:
            print(f"{now():.3f}", time.strftime("%T"), self.name, *words, file=file)

    def record(self, kind, **event):
        """The checker takes the record as it grows. Only an event that breaks a promise is kept in a file."""
        before, model = self.checker.breaches(), dict(self.checker.model)
        self.checker.take(kind, event)
        if news := self.checker.breaches() - before:
            self.say("BROKEN", kind, self.checker.log[-news:][:3])
            if len(list(self.out.glob("*.event"))) < 8:
                (self.out / f"{self.name}-{before}.event").write_bytes(pickle.dumps((kind, event, model)))

    def fresh(self, word):
        self.serial += 1
        return f"{word}{self.serial}"

    def run(self):
        while not (self.out / "stop").exists():
            try:
                self.turn()
            except (Failed, embank.Error) as error:
                errors = (
                    error.args[0]
                    if isinstance(error, Failed)
                    else [described(error) | {"trace": traceback.format_exc()}]
                )
                self.say("failed", [(it["error"], it["message"][:300]) for it in errors])
                self.record("errors", errors=errors)
                self.is_astray = True
            result = self.checker.broken, self.checker.checked, self.checker.mutants, CALLS, self.faults
            (self.out / f"{self.name}.new").write_bytes(pickle.dumps(result))
            (self.out / f"{self.name}.new").rename(self.out / f"{self.name}.result")

    def follow(self, name, rows):
        """Takes a full export or a delta, and returns all that its reader then gives."""
        if name in self.followers:
            url, dtype, reader = self.followers[name]
            try:
                insist("delta", lambda: self.operator.export(name, url, since=url, progress=False))
                if self.draw.random() < 0.15:
                    reader = embank.serving.Reader(url)
                reader.refresh()
            except embank.CursorExpired as error:
                self.say("cursor expired", name, str(error)[:200])
                self.forget(name)
        if name not in self.followers:
            url, dtype = str(self.files / self.fresh("export")), self.dtype()
            insist("export", lambda: self.operator.export(name, url, dtype=dtype, progress=False))
            reader = embank.serving.Reader(url)
        self.followers[name], ids = (url, dtype, reader), ids_of(np.arange(rows))
        return dict(dtype=dtype, values=reader.lookup(ids), has=reader.contains(ids), count=reader.rows)

    def forget(self, name):
        if name in self.followers:
            shutil.rmtree(self.followers.pop(name)[0])

    def publish(self, rows):
        tables, dtype = [self.table(name) for name in rows], self.version_dtype
        how = dict(dtype=dtype, keep=3, full=self.draw.random() < 0.05)
        number = insist(
            "publish",
            lambda: embank.serving.publish(self.versions, tables, {"n": np.int64(self.serial)}, **how),
        )
        if self.reader is None or self.draw.random() < 0.15:
            self.reader = embank.serving.Reader(self.versions)
        self.reader.refresh()
        return {
            name: self.served(self.reader, name, n, version=number) | {"dtype": dtype}
            for name, n in rows.items()
        }

    def served(self, reader, name, rows, **version):
        ids = ids_of(np.arange(rows))
        return dict(
            dtype="f32",
            values=reader.lookup(ids, table=name, **version),
            has=reader.contains(ids, table=name, **version),
        )

    def checkpoint(self):
        return insist(
            "checkpoint",
            lambda: self.operator.checkpoint(self.checkpoints, full=self.draw.random() < 0.1, progress=False),
        )

    def restore(self, address, id, names, **more):
        how = dict(checkpoint=id, tables=names, overwrite=True, progress=False, **more)
        insist("restore", lambda: self.operators[address].restore(self.checkpoints, **how))

    def killed(self, verb, *args):
        """Runs an operator's command, and kills it somewhere on its way."""
        command = subprocess.Popen([*EMBANK, verb, self.address, *args])
        time.sleep(self.draw.random() * self.draw.choice([0.1, 0.3, 1]))
        self.faults[f"kill {verb}"] += command.poll() is None
        self.say("killed", verb, *args, command.poll())
        command.kill()
        command.wait()

    def table(self, name, address=None):
        table = insist("table", lambda: self.operators[address or self.address].table(name))
        insist("reopen", table.reopen)
        return table

    def dump(self, address, name, rows):
        operator, table, ids = self.operators[address], self.table(name, address), ids_of(np.arange(rows))
        values, versions = insist("read", lambda: table.read(ids))
        again, state = insist("read_rows", lambda: operator.read_rows(name, ids))
        stats, moment = (
            insist("stats", lambda: table.stats(shards=True).shards),
            insist("moments", lambda: operator.moments([name])[0]),
        )
        return dict(
            values=values,
            versions=versions,
            state=state,
            agrees=np.array_equal(values, again),
            stats=stats,
            moment=moment,
        )


class Exact(Lane):
    def dtype(self):
        return self.draw.choice(["f32", "f32", "f16", "int8"])

    def __init__(self, *args):
        super().__init__(*args)
        self.workers = [[Worker(host) for _ in range(2)] for host in self.hosts]
        self.everyone, self.is_astray, self.settings = sum(self.workers, []), True, {}

    def begin(self):
        draw = self.draw
        for name in self.settings:
            self.forget(name)
            for operator in self.operators.values():
                with contextlib.suppress(embank.TableNotFound):
                    insist("drop", lambda: operator.drop_table(name))
        self.settings, self.rows, self.saved, self.step, self.version_dtype = {}, {}, [], 0, self.dtype()
        is_exact = draw.random() < (0.2 if len(self.addresses) > 1 else 1)
        is_big, is_many = "big" in self.name, "many" in self.name
        for _ in range(draw.choice([1, 2] if is_big else [40, 150] if is_many else [1, 3, 4, 6, 12])):
            decay, name = draw.choice([0, 0, 0.01]), self.fresh(f"{self.name}.t")
            optimizer = draw.choice([
                embank.Sgd(0.1, decay), embank.Adagrad(0.05, 1e-4, draw.choice([0, 0.1]), decay), embank.Ftrl(0.05, 0.3, 0.1, 1e-4),
                embank.Adam(0.01, eps=1e-4, weight_decay=decay), *[embank.RowwiseAdagrad(0.05, 1e-4, draw.choice([0, 0.1]), decay)] * 2,
            ])  # fmt: skip
            bounds = draw.choice([(128, 64), (128, 64), (8, 6), (3, 16)])
            staleness = embank.Staleness(
                0 if is_exact else draw.choice([None, None, 0, 0.5, 2]), *bounds, draw.random() < 0.8
            )
            self.settings[name] = dict(
                dim=draw.choice([4, 8, 12] if is_big else [1, 3, 8, 16, 16, 33, 64, 128]), optimizer=optimizer, staleness=staleness,
                init=draw.choice([embank.Zeros(), embank.Normal(std=0.1), embank.Uniform(-1, 1)]), storage=draw.choice(["f32", "int16"]),
                retention=embank.Retention(min_count=draw.choice([1, 1, 1, 2, 3]), ttl=draw.choice([None, None, 86400])),
            )  # fmt: skip
        self.rows = {
            name: 400_000 if is_big else draw.choice([40, *[24000 // len(self.settings)] * 4])
            for name in self.settings
        }
        self.say("tables", self.settings, self.rows)
        self.connect()
        self.record("created", settings=self.settings, dumps=self.dumps(self.settings))
        self.is_astray = False

    def connect(self):
        wires = ["f32", "int8", "compact", None] if len(self.addresses) > 1 else ["f32", None]
        self.cache = embank.CacheConfig(
            self.draw.choice([0, 200_000, 2 << 20, 1 << 28, 1 << 28]),
            self.draw.choice(wires),
            threads=self.draw.choice([1, 2, 3]),
        )
        timeout = self.draw.choice([1.5, 40, 40])
        self.say("connect", self.cache, timeout)
        for address in self.addresses:
            answers(
                w.ask(
                    "connect", address, self.settings, self.cache, timeout if address == self.address else 60
                )
                for w in self.everyone
            )

    def dumps(self, names, address=None):
        """With a twin they are the twin's, so that cold rows of the real cluster stay cold."""
        return {name: self.dump(address or self.addresses[-1], name, self.rows[name]) for name in names}

    def reopen(self, names):
        for address in self.addresses:
            answers(w.ask("reopen", address, names) for w in self.everyone)

    def turn(self):
        draw = self.draw
        if self.is_astray or draw.random() < 0.01:
            return self.begin()
        before, first = self.checker.breaches(), self.everyone[0]
        kinds = dict(
            train=8,
            checkpoint=3,
            restore=3,
            overwrite=1,
            delete=2,
            reset=1,
            follow=3,
            publish=2,
            move=0.5,
            connect=0.5,
            rename=0.5,
        )
        [kind], name = draw.choices(list(kinds), kinds.values()), draw.choice(list(self.settings))
        names = [it for it in self.settings if it == name or draw.random() < 0.8]
        rows = np.array(
            draw.sample(range(self.rows[name]), int(self.rows[name] * draw.choice([0.03, 0.3, 1])))
        )
        self.say(kind, name if kind in ("overwrite", "delete", "reset", "move", "rename") else names)
        if kind == "train":
            sizes = [
                draw.choice([1, 2])
                for _ in range(draw.choice([2, 3] if len(self.addresses) > 1 else [0, 1, 1, 2, 3]))
            ]
            places = [
                dict(host=h, hosts=len(sizes), trainer=t, trainers=n)
                for h, n in enumerate(sizes)
                for t in range(n)
            ]
            workers, steps = (
                [self.workers[it["host"]][it["trainer"]] for it in places] or [first],
                draw.choice([1, 5, 30, 90]),
            )
            plan = dict(
                name=self.fresh(self.name), tables={it: self.rows[it] for it in names}, places=places, steps=steps, first=self.step,
                seed=draw.getrandbits(32), batch=draw.choice([10, 100, 400]), ahead=draw.choice([0, 1, 2, 2, 3]), skew=draw.choice([1, 3, 6]),
                drains=[draw.randrange(steps * 3 // 2)], changing=draw.random() < 0.6, wire=self.cache.wire, folder=str(self.files),
                interlude=places and draw.choice([None, "overwrite", "delete", "reset_state", "regroup" if len(sizes) > 1 else None]),
            )  # fmt: skip
            if "big" in self.name and draw.random() < 0.7:
                plan |= dict(steps=min(steps, 5), batch=draw.choice([20_000, 100_000]))
            self.say("plan", plan)
            saved = len(self.addresses) > 1 and draw.random() < 0.3 and self.checkpoint()
            results = [
                answers(w.ask("train", address, plan, rank) for rank, w in enumerate(workers))
                for address in self.addresses
            ]
            self.step = results[0][0]["next"]
            if (
                saved
            ):  # The real cluster is rolled back and trains the same steps again, while the twin has gone on.
                self.say("roll-back and the same steps again")
                self.restore(self.address, saved.id, names)
                self.reopen(names)
                results[0] = answers(
                    w.ask("train", self.address, plan | {"name": plan["name"] + "-again"}, rank)
                    for rank, w in enumerate(workers)
                )
            if plan["interlude"] == "reset_state":
                self.reopen(names[:1])  # Those that had no part in this job are shut out too.
            self.record("train", plan=plan, results=results, dumps=self.dumps(names))
        elif kind in ("overwrite", "delete", "reset"):
            values = (
                np.random.default_rng(self.serial)
                .normal(size=(len(rows), self.settings[name]["dim"]))
                .astype(np.float32)
            )
            args = {
                "overwrite": ["overwrite", ids_of(rows), values],
                "delete": ["delete", ids_of(rows)],
                "reset": ["reset_state"],
            }[kind]
            for address in self.addresses:
                answers([first.ask("on_table", address, name, *args)])
            if kind == "reset":
                self.reopen([name])
            self.record(kind, name=name, rows=rows, values=values, dumps=self.dumps([name]))
        elif kind == "checkpoint":
            saved = self.checkpoint()
            self.say("checkpoint is", saved.id)
            self.saved = [*self.saved[-2:], saved.id]
            self.record("checkpoint", id=saved.id, rows=saved.tables, moments=saved.moments)
            reader = embank.serving.Reader(self.checkpoints, table=name)
            self.record("served", promise="SE9", name=name, **self.served(reader, name, self.rows[name]))
            embank.prune_checkpoints(self.checkpoints, keep=saved.id - self.saved[0] + 1)
            embank.verify_checkpoint(self.checkpoints, self.saved[0], progress=False)
            for hold in Path(self.checkpoints).glob("restoring-*"):
                hold.unlink()
        elif kind == "restore" and self.saved:
            id, least = draw.choice(self.saved), draw.choice([0] * 6 + [2])
            self.say("restore of", id, least)
            while draw.random() < 0.3:
                self.killed(
                    "restore",
                    self.checkpoints,
                    "--overwrite",
                    f"--checkpoint={draw.choice(self.saved)}",
                    *(f"--table={it}" for it in names),
                )
            for address in self.addresses:
                self.restore(address, id, names, min_updates=least)
            self.reopen(names)
            self.record("restore", id=id, least=least, dumps=self.dumps(names))
        elif kind == "rename" and self.saved:
            id, storage, copy = (
                draw.choice(self.saved),
                draw.choice([None, None, "f32", "int16"]),
                f"{self.name}.copy",
            )
            self.restore(self.address, id, {name: copy}, storage=storage)
            self.record(
                "rename",
                id=id,
                name=name,
                storage=self.table(copy).storage,
                dump=self.dump(self.address, copy, self.rows[name]),
            )
        elif kind == "move":
            url, parts = str(self.files / self.fresh("parts")), draw.choice([1, 3])
            for part in range(parts):
                CALLS["export_parts"] += 1
                self.operator.export_parts(name, url, part=(part, parts), progress=False)
            for operator in self.operators.values():
                insist("import", lambda: operator.import_table(name, url, overwrite=True, progress=False))
                insist("table", lambda: operator.table(name, **self.settings[name]))
            shutil.rmtree(url)
            self.forget(name)
            self.reopen([name])
            self.record("move", name=name, dumps=self.dumps([name]))
        elif kind == "follow":
            for name in names[:4]:
                self.record("served", promise="V2 SE11", name=name, **self.follow(name, self.rows[name]))
        elif kind == "publish":
            for name, got in self.publish(
                {it: self.rows[it] for it in draw.choice([names, self.rows, self.rows, self.rows])}
            ).items():
                self.record("served", promise="SE1 SE4 SE8", name=name, **got)
        elif kind == "connect":
            self.connect()
        if draw.random() < (0.6 if len(self.addresses) > 1 else 0.2):
            self.record(
                "again", is_twin=len(self.addresses) > 1, dumps=self.dumps(self.settings, self.address)
            )
        self.is_astray = self.checker.breaches() > before


class Solo(Lane):
    """One client mixes calls of all kinds, with no flush between them."""

    settings = {}

    def turn(self):
        draw, calls = self.draw, []
        for name in self.settings:
            with contextlib.suppress(embank.TableNotFound):
                insist("drop", lambda: self.operator.drop_table(name))
        shutil.rmtree(self.checkpoints, ignore_errors=True)
        self.settings, size = {}, draw.choice([30, 300, 3000])
        for _ in range(draw.choice([1, 2, 3])):
            kinds = [
                embank.Sgd(0.1),
                embank.Sgd(0.1),
                embank.Adagrad(0.05, 1e-4),
                embank.Adam(0.01, eps=1e-4),
                embank.RowwiseAdagrad(0.05, 1e-4),
            ]
            self.settings[self.fresh(f"{self.name}.t")] = dict(
                dim=draw.choice([2, 8, 8, 40]),
                optimizer=draw.choice(kinds),
                storage=draw.choice(["f32", "f32", "int16"]),
            )
        cache = embank.CacheConfig(
            draw.choice([0, 100_000, 1 << 28, 1 << 28]),
            "f32",
            draw.choice([0, 0.05, 1, 1]),
            draw.choice([0.05, 30]),
            threads=draw.choice([1, 2]),
        )
        self.say("tables", self.settings, size, cache)
        with insist("connect", lambda: embank.connect(self.address, cache=cache)) as client:
            tables = {it.name: it for it in insist("table", lambda: client.table_many(self.settings))}
            self.record(
                "created",
                settings=self.settings,
                dumps={name: self.dump(self.address, name, size) for name in tables},
            )
            self.mix(client, tables, size, calls)
        self.record(
            "alone", calls=calls, dumps={name: self.dump(self.address, name, size) for name in tables}
        )

    def mix(self, client, tables, size, calls):
        draw, job, saved, numbers = self.draw, None, [], np.random.default_rng(self.draw.getrandbits(32))
        rare = "overwrite delete reset_state flush read reopen job regroup staleness retention decay checkpoint restore".split()
        kinds = dict(step=40, lookup=10, update=6, prefetch=6) | {
            it: draw.choice([0, 0.3, 1.5]) for it in rare
        }
        upcoming = [(size * numbers.random(draw.choice([3, 40])) ** 3).astype(np.int64) for _ in range(703)]

        def call(kind, function, **fields):
            CALLS[kind] += 1
            calls.append(dict(kind=kind, **fields))
            return function()

        for kind in draw.choices(list(kinds), kinds.values(), k=700):
            name, rows = draw.choice(list(tables)), draw.choice(upcoming[:3])
            table = tables[name]
            if kind == "step":
                rows, ahead = upcoming.pop(0), draw.choice([1, 2])
            if kind in ("step", "lookup"):
                values, versions = call(
                    "lookup", lambda: table.lookup(ids_of(rows), versions=True), name=name, rows=rows
                )
                calls[-1] |= dict(values=values, versions=versions)
            if kind == "step" and draw.random() < 0.5:
                call(
                    "prefetch",
                    lambda: table.prefetch(ids_of(upcoming[ahead - 1]), ahead),
                    name=name,
                    rows=upcoming[ahead - 1],
                )
            if kind in ("step", "update"):
                gradients, lr = (
                    (numbers.integers(-63, 65, (len(rows), table.dim)) / 64).astype(np.float32),
                    table.optimizer.lr * draw.choice([1, 1, 1, 0.5, 2, 0]),
                )
                how = dict(
                    gradients=gradients,
                    lr=lr,
                    optimizer=table.optimizer,
                    min_count=table.info.retention.min_count,
                )
                call("update", lambda: table.update(ids_of(rows), gradients, lr), name=name, rows=rows, **how)
                if table.job:
                    call("step", job.step)
            elif kind == "prefetch":
                call(kind, lambda: table.prefetch(ids_of(rows), draw.choice([1, 2, 5])), name=name, rows=rows)
            elif kind == "overwrite":
                values = numbers.normal(size=(len(rows := np.unique(rows)), table.dim)).astype(np.float32)
                call(kind, lambda: table.overwrite(ids_of(rows), values), name=name, rows=rows, values=values)
            elif kind == "delete":
                call(kind, lambda: table.delete(ids_of(rows)), name=name, rows=rows)
            elif kind in ("reset_state", "flush", "reopen"):
                call(kind, getattr(table, kind), name=name, rows=slice(None))
            elif kind == "read":
                call("early read", lambda: table.read(ids_of(rows)), name=name, rows=rows)
                if draw.random() < 0.5:
                    call("flush", table.flush, name=name)
                    values, versions = call("read", lambda: table.read(ids_of(rows)), name=name, rows=rows)
                    calls[-1] |= dict(values=values, versions=versions)
            elif kind == "job":
                job = (
                    call("close", job.close)
                    if job
                    else call("job", lambda: client.job(self.fresh(self.name), list(tables.values())[:2]))
                )
            elif kind == "regroup" and job:
                call(
                    kind,
                    lambda: job.regroup(
                        term=(job.term or 0) + 1, host=0, hosts=1, first_step=draw.choice([0, job.next_step])
                    ),
                )
            elif kind == "staleness":
                staleness = embank.Staleness(
                    draw.choice([None, 0]),
                    *draw.choice([(128, 64), (8, 6), (0, 2), (3, 1), (500, 300)]),
                    draw.random() < 0.8,
                )
                tables[name] = call(
                    "table", lambda: client.table(name, staleness=staleness), name=name, staleness=staleness
                )
            elif kind == "retention":
                least = draw.choice([1, 2, 3]) if isinstance(table.optimizer, embank.Sgd) else 1
                least = max(
                    least, table.info.retention.min_count
                )  # Nothing says what a lower one does to the counts.
                if least > table.info.retention.min_count:
                    call("flush", table.flush, name=name)
                retention = embank.Retention(least, draw.choice([None, 86400]), draw.choice([None, 10**6]))
                tables[name] = call(
                    "table", lambda: client.table(name, retention=retention), name=name, retention=retention
                )
            elif kind == "decay" and not job:
                call("flush", table.flush, name=name)
                optimizer = dataclasses.replace(table.optimizer, weight_decay=draw.choice([0, 0.02, 0.2]))
                tables[name] = call(
                    "table", lambda: client.table(name, optimizer=optimizer), name=name, optimizer=optimizer
                )
            elif kind == "checkpoint":
                saved.append(call(kind, lambda: client.checkpoint(self.checkpoints, progress=False)).id)
                calls[-1]["id"] = saved[-1]
            elif kind == "restore" and saved and not job:
                id = draw.choice(saved)
                call(
                    kind,
                    lambda: client.restore(
                        self.checkpoints, checkpoint=id, tables=[name], overwrite=True, progress=False
                    ),
                    name=name,
                    id=id,
                )
                call("reopen", table.reopen, name=name)


class Age(Lane):
    """Rows of a table with a `ttl` are made a few at a time, beside checkpoints and restores, and are watched until they go."""

    def turn(self):
        draw, calls, saved, name, ttl = (
            self.draw,
            [],
            [],
            self.fresh(f"{self.name}.t"),
            self.draw.choice([4, 8, 16]),
        )
        shutil.rmtree(self.checkpoints, ignore_errors=True)
        how = dict(
            optimizer=embank.Sgd(1.0),
            init=embank.Zeros(),
            retention=embank.Retention(ttl=ttl),
            storage=draw.choice(["f32", "int16"]),
        )
        table, made, end = insist("table", lambda: self.operator.table(name, 32, **how)), 0, now() + 5 * ttl

        def call(kind, function, **fields):
            t0, result = now(), function()
            calls.append(dict(kind=kind, t0=t0, t1=now(), **fields))
            return result

        while now() < end and made < 5900 and not (self.out / "stop").exists():
            [kind] = draw.choices(["update", "read", "checkpoint", "restore"], [10, 10, 8 / ttl, 8 / ttl])
            if kind == "update":
                rows, made = np.r_[made : made + 20, draw.randrange(made + 1)], made + 20
                call(
                    kind,
                    lambda: (
                        insist(kind, lambda: table.update(ids_of(rows), -np.ones((21, 32), np.float32))),
                        insist("flush", table.flush),
                    ),
                    rows=rows,
                )
            elif kind == "read":
                values, _ = call(kind, lambda: insist(kind, lambda: table.read(ids_of(np.arange(6000)))))
                calls[-1]["has"] = values.any(1)
                time.sleep(0.3)
            elif kind == "checkpoint":
                saved.append(call(kind, self.checkpoint).id)
                calls[-1] |= dict(
                    id=saved[-1],
                    has=self.served(embank.serving.Reader(self.checkpoints, table=name), name, 6000)["has"],
                )
            elif saved:
                if draw.random() < 0.25:
                    insist("drop", lambda: self.operator.drop_table(name))
                call(kind, lambda: self.restore(self.address, id, [name]), id=(id := draw.choice(saved[-4:])))
                insist("reopen", table.reopen)
        insist("drop", lambda: self.operator.drop_table(name))
        self.record("ages", ttl=ttl, calls=calls)


class Count(Lane):
    version_dtype, is_astray, names, rows, dim = "f32", True, (), 3000, 24

    def dtype(self):
        return "f32"

    def __init__(self, *args):
        super().__init__(*args)
        self.idle = [[] for _ in self.hosts]

    def begin(self):
        draw = self.draw
        for name in self.names:
            self.forget(name)
            with contextlib.suppress(embank.TableNotFound):
                insist("drop", lambda: self.operator.drop_table(name))
        self.names = [self.fresh(f"{self.name}.all"), self.fresh(f"{self.name}.some")]
        self.staleness = embank.Staleness(
            draw.choice([None, 0, 0.5, 2, 2]),
            *draw.choice([(128, 64), (8, 6), (3, 16), (20, 4)]),
            draw.random() < 0.5,
        )
        self.retention = embank.Retention(
            draw.choice([1, 1, 2, 3]), draw.choice([None, 3, 6, 6]), draw.choice([None, None, 300, 1000])
        )
        for name, retention in zip(self.names, [None, self.retention]):
            how = dict(
                optimizer=embank.Sgd(1.0), init=embank.Zeros(), staleness=self.staleness, retention=retention
            )
            insist("table", lambda: self.operator.table(name, self.dim, **how))
        self.is_astray = False

    def observe(self, kind, seen, saved):
        t0, ids = now(), ids_of(np.arange(self.rows))
        if kind == "read":
            got = insist("read", lambda: self.operator.read_many([(table, ids) for table in self.tables]))
            got = {
                name: dict(values=values, versions=versions)
                for name, (values, versions) in zip(self.names, got)
            }
        elif kind == "checkpoint":
            id = self.checkpoint().id
            got = saved[id] = {
                it: self.served(embank.serving.Reader(self.checkpoints, table=it), it, self.rows)
                for it in self.names
            }
        elif kind == "delta":
            got = {name: self.follow(name, self.rows) for name in self.names}
        else:
            got = self.publish(dict.fromkeys(self.names, self.rows))
        seen += [dict(kind=kind, t0=t0, t1=now(), table=name, error=None, **it) for name, it in got.items()]

    def turn(self):
        draw = self.draw
        if self.is_astray or draw.random() < 0.3:
            self.begin()
        before, folder, self.tables = (
            self.checker.breaches(),
            self.files / self.fresh("episode"),
            list(map(self.table, self.names)),
        )
        folder.mkdir()
        cache = embank.CacheConfig(
            draw.choice([0, 100_000, 1 << 28, 1 << 28]),
            "f32",
            draw.choice([0, 0.2, 1, 1]),
            draw.choice([0.5, 30]),
            threads=draw.choice([1, 2]),
        )
        plan = dict(
            name=f"{self.name}{folder.name}", folder=str(folder), tables=self.names, mode=draw.choice(["sync", "sync", "sync", "free", "plain"]),
            cache=cache, timeout=draw.choice([2, 4, 20]), host_timeout=draw.choice([None, 0.5, 2]), seed=draw.getrandbits(32), rows=self.rows,
            dim=self.dim, batch=draw.choice([5, 60, 200]), ahead=draw.choice([0, 1, 2, 2]), flushes=draw.choice([0, 0, 0.02, 0.3]),
            in_two_calls=draw.random() < 0.5, drains=draw.choice([1, 1, 20, 100]), threads=draw.random() < 0.3,
        )  # fmt: skip
        self.say("plan", plan, self.staleness, self.retention)
        seen, saved, machines, everyone, term, is_over, failures = [], {}, {}, [], 0, threading.Event(), []
        self.observe("read", seen, saved)
        updates = [insist("stats", lambda: self.operator.table_stats(name))[1] for name in self.names]

        deletes = draw.random() < 0.5

        def watch():
            try:
                while not is_over.wait(0.15):
                    self.observe(
                        random.choices(["read", "checkpoint", "delta", "version"], [12, 1, 2, 2])[0],
                        seen,
                        saved,
                    )
                    if deletes and random.random() < 0.1:
                        t0, rows = now(), np.unique(np.random.randint(0, random.choice([50, self.rows]), 30))
                        insist("delete", lambda: self.tables[1].delete(ids_of(rows)))
                        seen.append(dict(kind="delete", t0=t0, t1=now(), rows=rows))
            except Exception as error:
                failures.append(described(error) | {"trace": traceback.format_exc()})

        def announce(joining):
            nonlocal term
            term, new = term + 1, []
            for _ in range(joining):
                machine, host, size = (
                    len(everyone),
                    draw.randrange(len(self.hosts)),
                    draw.choice([1, 1, 2, 3]),
                )
                if size > 1 and any(it == host for it, _ in everyone):
                    size = 1  # Agents are found by their host's number, so each needs a network namespace to itself.
                if len(everyone) + size <= self.dim:
                    machines[machine] = [
                        self.idle[host].pop() if self.idle[host] else Worker(self.hosts[host])
                        for _ in range(size)
                    ]
                    everyone.extend((host, worker) for worker in machines[machine])
                    new.append(machine)
            answers(w.ask("now") for machine in new for w in machines[machine])
            (folder / "new").write_bytes(pickle.dumps((term, draw.sample(list(machines), len(machines)))))
            (folder / "new").rename(folder / "term")
            self.say("term", term, {machine: len(it) for machine, it in machines.items()})
            for machine in new:
                for trainer, worker in enumerate(machines[machine]):
                    worker.ask(
                        "count",
                        self.address,
                        plan,
                        machine + trainer,
                        machine,
                        trainer,
                        len(machines[machine]),
                    )

        def send(pids, number):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

        (watcher := threading.Thread(target=watch)).start()
        announce(draw.choice([1, 2, 3]))
        for _ in range(draw.choice([2, 5, 8])):
            time.sleep(draw.choice([0.5, 1, 3]))
            for machine in [m for m, workers in machines.items() if any(w.line.poll() for w in workers)]:
                del machines[machine]
            if not machines:
                announce(2)
                continue
            machine, what = (
                draw.choice(list(machines)),
                draw.choice(
                    [
                        "kill host",
                        "kill trainer",
                        "kill agent",
                        "pause host",
                        "pause agent",
                        "leave",
                        "join",
                        "shuffle",
                    ]
                ),
            )
            trainers, agent = [w.process.pid for w in machines[machine]], folder / f"agent{machine}"
            agents = [int(agent.read_text())] if agent.exists() and agent.read_text() else []
            victims = {"host": trainers + agents, "trainer": trainers[-1:], "agent": agents or trainers}.get(
                what.split()[-1], []
            )
            self.say(what, machine)
            self.faults[what] += 1
            seen.append(
                dict(
                    kind=what,
                    machine=machine,
                    t0=now(),
                    t1=now(),
                    cache_lives=bool(agents) and not set(agents) & set(victims),
                )
            )
            if what.startswith("pause"):
                send(victims, signal.SIGSTOP)
                if draw.random() < 0.5:
                    del machines[machine]
                    announce(0)
                time.sleep(
                    135
                    if "long" in self.name and self.faults["pause host"] + self.faults["pause agent"] == 1
                    else draw.choice([0.3, 1.5, 3])
                )
                send(victims, signal.SIGCONT)
                seen.append(dict(kind="thawed", machine=machine, t0=now(), t1=now() - 0.5))
                continue
            send(victims, signal.SIGKILL)
            if what not in ("join", "shuffle"):
                del machines[machine]
            time.sleep(draw.choice([0, 0.1, 1]))
            announce(what == "join" and len(machines) < 4 or not machines)
        time.sleep(0.5)
        is_over.set()
        watcher.join()
        is_sudden = saved and draw.random() < 0.25
        try:
            if is_sudden:
                self.say("restore under the trainers")
                self.restore(self.address, id := draw.choice(list(saved)), self.names)
                seen.append(dict(kind="restored", t0=now(), t1=now()))
                time.sleep(1.5)
            elif draw.random() < 0.3:
                self.say("reset under the trainers")
                t0 = now()
                insist("reset_state", self.tables[0].reset_state)
                self.observe("read", seen, saved)
                seen.append(dict(kind="fenced", t0=t0, t1=now(), then=seen[-2]["values"]))
                time.sleep(0.5)
        finally:
            machines.clear()
            announce(0)
            for host, worker in everyone:
                try:
                    if not worker.line.poll(150):
                        failures.append(
                            dict(
                                error="Hang", message=f"a trainer of {plan['name']} never closed", reason=None
                            )
                        )
                        raise EOFError
                    with contextlib.suppress(Failed):
                        answers([worker])
                    if len(self.idle[host]) >= 3:
                        raise EOFError
                    self.idle[host].append(worker)
                except (EOFError, ConnectionError):
                    worker.process.kill()
                    worker.process.wait()
        for agent in folder.glob("agent*"):
            stat, deadline = Path(f"/proc/{agent.read_text() or 'none'}/stat"), now() + 120
            with contextlib.suppress(OSError):
                while stat.read_text().rpartition(")")[2].split()[0] != "Z":
                    if now() > deadline:
                        failures.append(
                            dict(error="Hang", message=f"{agent} outlives its trainers", reason=None)
                        )
                        break
                    time.sleep(0.1)
        if not is_sudden:
            for kind in "read", "delta", "version", "read":
                self.observe(kind, seen, saved)
            updates = [
                insist("stats", lambda: self.operator.table_stats(name))[1] - it
                for name, it in zip(self.names, updates)
            ]
        for path in folder.glob("*.rec"):
            with path.open("rb") as file, contextlib.suppress(EOFError, pickle.UnpicklingError):
                while True:
                    seen.append(pickle.load(file))
                    CALLS[seen[-1]["kind"]] += "error" in seen[-1]
        shutil.rmtree(folder)
        self.record(
            "episode",
            plan=plan,
            staleness=self.staleness,
            retention=self.retention,
            events=seen,
            updates=None if is_sudden else updates,
        )
        if failures:
            raise Failed(failures)
        if saved and not is_sudden:
            self.restore(self.address, id := draw.choice(list(saved)), self.names)
        if saved:
            seen, self.tables = [], list(map(self.table, self.names))
            for kind in "read", "delta", "version", "read":
                self.observe(kind, seen, saved)
            self.record(
                "rolled_back", names=self.names, retention=self.retention, saved=saved[id], events=seen
            )
            for hold in Path(self.checkpoints).glob("restoring-*"):
                hold.unlink()
            embank.prune_checkpoints(self.checkpoints, keep=1)
        # A push of unknown outcome may still be on its way, so only a restore makes the tables fit for another episode.
        self.is_astray = self.checker.breaches() > before or not saved


if __name__ == "__main__":
    if sys.argv[1].isdigit():
        serve(int(sys.argv[1]))
    else:
        arguments = pickle.loads(Path(sys.argv[1]).read_bytes())
        warnings.simplefilter("ignore", embank.StalenessWarning)
        logging.getLogger("embank").setLevel(logging.ERROR)
        {"a": Age, "c": Count, "s": Solo}.get(arguments[0][0], Exact)(*arguments).run()
    os._exit(0)
