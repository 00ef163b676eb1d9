"""What a lost trainer host costs a job without torchft: many native hosts, and elastic torchrun."""

import itertools
import json
import multiprocessing
import os
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import machines
import numpy as np
from machines import FOLDER, PATIENCE_S, Cluster, processes_on, shared, signal_all
from runner import ROOT, Options, save

import embank
from embank.workloads import Stream

# isort: split
from harness import wait_until
from harness.process import is_running
from testing.audit.hosts import OPERATOR

STEPS_MARK, LOSS_MARK, COUNTERS, MOST_STEPS = 5, 0.0005, 16, 1 << 16
FORK = multiprocessing.get_context("fork")


def regroup():
    """How many steps' time a regroup takes when one of many native hosts is killed and replaced.

    It is the time from the launcher's word until every host has the rows of the new term's third step, less
    two usual steps. So it covers the flush, the new host's start and the cold caches, but not the time that
    it took to notice. `mature` first trains the table for long, so that its rows earn leases and hosts hold
    more. Every host counts its steps in rows of its own, which must be exact unless it was killed.

    The exit status is 1 if the young table's median is over five steps. It needs 32 cores.
    """
    parser = Options(regroup)
    parser.add("--hosts", 64)
    parser.add("--servers", 6)
    parser.add("--batch", 256)
    parser.add("--dim", 64)
    parser.add("--model-ms", 43)
    parser.add("--every", 200, "steps between kills")
    parser.add("--kills", 5)
    parser.add("--mature-steps", 2000, "before the first kill, with no pause for the model")
    args = parser.parse(["young", "mature"])
    if os.getpid() != 1:
        return machines.rerun_in_sandbox()
    cluster, is_missed = Cluster(args.servers, memory_mb=12_000), False
    for name in args.names:
        row = NativeJob(name, cluster, args).run(args.mature_steps if name == "mature" else 0)
        save("regroup", row)
        is_missed |= name == "young" and row["median_steps"] > STEPS_MARK
    return bool(is_missed)


class NativeJob:
    """This process is the launcher. It writes each term where all hosts look between two calls."""

    def __init__(self, name, cluster, args):
        self.name, self.cluster, self.args, self.lives = name, cluster, args, args.hosts + args.kills
        self.term = shared(f"{name}-term", 4)  # Its number, first step and last step, and the model's ms.
        self.seats = shared(f"{name}-seats", self.lives)
        self.steps = shared(f"{name}-steps", (self.lives, 2))  # How many each life has taken, and its next.
        self.served = shared(f"{name}-served", (self.lives, MOST_STEPS), np.float64)
        self.flushed = shared(f"{name}-flushed", (self.lives, 2), np.float64)  # Its seconds, and its rows.
        cluster.client.table(name, args.dim, optimizer=embank.RowwiseAdagrad(lr=0.02))
        exact = {"init": embank.Zeros(), "staleness": embank.Staleness(slack=0)}
        self.counts = cluster.client.table(f"{name}-counts", 1, optimizer=embank.Sgd(1), **exact)

    def run(self, earlier_steps):
        args, chance, killed, costs, flushes = self.args, random.Random(0), [], [], []
        self.term[:], self.seats[:] = (1, 0, MOST_STEPS, 0), -1
        self.seats[: args.hosts] = range(args.hosts)
        processes = [FORK.Process(target=self.train, args=[it], daemon=True) for it in range(self.lives)]
        for process in processes:
            process.start()

        def reach(step):
            def is_there():
                assert not any(it.exitcode for life, it in enumerate(processes) if life not in killed)
                return self.served[self.seats >= 0, step].all()

            wait_until(is_there, f"step {step}", PATIENCE_S)
            return self.served[self.seats >= 0, step].max()

        reach(first := earlier_steps)
        self.term[3] = args.model_ms
        for spare in range(args.hosts, self.lives):
            half = args.every // 2
            usual = -(reach(first + half) - reach(first + 2 * half)) / half
            time.sleep(chance.uniform(0, usual))
            killed.append(victim := chance.choice(np.flatnonzero(self.seats >= 0)))
            processes[victim].kill()
            time.sleep(3 * usual)  # All are waiting by now, as when a launcher notices.
            seat, self.seats[victim], first = self.seats[victim], -1, self.steps[:, 1].max() + 1
            self.term[1], told = first, time.monotonic()
            self.term[0] += 1
            self.seats[spare] = seat
            costs.append(((reach(first + 2) - told) / usual - 2, usual))
            flushes.append(self.flushed[self.seats >= 0].max(axis=0))
        self.term[2] = first + 20
        for process in processes:
            process.join()
        lost = self.steps[:, :1] - self.counts.read(np.arange(self.lives * COUNTERS))[0].reshape(
            self.lives, -1
        )
        assert not np.delete(lost, killed, axis=0).any() and np.abs(lost).max() <= 3, lost
        (steps, usual), (seconds, rows) = np.array(costs).T, np.array(flushes).T
        row = {"table": self.name, "hosts": args.hosts, "earlier_steps": earlier_steps}
        row |= {
            "step_ms": 1e3 * np.median(usual),
            "median_steps": np.median(steps),
            "most_steps": steps.max(),
        }
        return row | {"longest_call_ms": 1e3 * np.median(seconds), "most_rows_held": int(np.median(rows))}

    def train(self, life):
        args, stream = self.args, Stream("clicks", worker=life)
        noise = (
            np.random.default_rng(life).normal(0, 0.01, (26 * args.batch + 64, args.dim)).astype(np.float32)
        )
        counters, ones = life * COUNTERS + np.arange(COUNTERS), np.ones((COUNTERS, 1), np.float32)
        ahead = [embank.Batch(stream.take(args.batch)[0]) for _ in range(2)]
        with embank.connect(self.cluster.address, timeout=PATIENCE_S) as client:
            table, counts = client.table(self.name), client.table(f"{self.name}-counts")
            while self.seats[life] < 0:
                time.sleep(0.002)

            def place():
                numbers = self.term[0], self.seats[life], args.hosts, self.term[1]
                return dict(zip(("term", "host", "hosts", "first_step"), map(int, numbers), strict=True))

            # A call that waits cannot see the launcher's word, so it has to give up soon, and be made again.
            job = client.job(self.name, [table, counts], host_timeout=0.02, **place())
            while (step := job.next_step) < self.term[2]:
                if job.term != self.term[0]:
                    began, held = time.monotonic(), table.stats().dirty_rows
                    job.regroup(**place())
                    self.flushed[life] = time.monotonic() - began, held
                    table.prefetch(ahead[1], steps_ahead=1)
                elif self.take_step(job, life, ahead, stream, (counters, -ones), noise[step % 64 :]):
                    self.steps[life] = self.steps[life, 0] + 1, job.next_step

    def take_step(self, job, life, ahead, stream, counted, noise):
        """Returns whether the step was taken before the term ended."""

        def persist(call):
            while job.term == self.term[0]:
                try:
                    call()
                    return True
                except embank.HostMissing:
                    continue
            return False

        table, counts = job.tables
        if not persist(lambda: table.lookup(ahead[0])):
            return False
        self.served[life, job.next_step] = time.monotonic()
        later = embank.Batch(stream.take(self.args.batch)[0])
        table.prefetch(later, steps_ahead=2)
        time.sleep(self.term[3] / 1e3)
        if not persist(lambda: job.step([(table, ahead[0], noise[: len(ahead[0])]), (counts, *counted)])):
            return False
        ahead[:] = ahead[1], later
        return True


def elastic():
    """examples/train.py under elastic torchrun, with hosts killed at even intervals, and then without.

    A killed host loses its torchrun, ranks and agent at once, and is started again. The others' ranks must
    have exited within `host_timeout` and a second, and held-out log loss must be within 0.05%.

    The exit status is 1 if a mark is missed. It needs 16 cores.
    """
    parser = Options(elastic)
    parser.add("--hosts", 4)
    parser.add("--trainers", 2, "on each host")
    parser.add("--kills", 10)
    parser.add("--steps", 8000)
    parser.add("--host-timeout", 2.0)
    parser.add("--flags", "--batch 256", "for train.py")
    args = parser.parse()
    if os.getpid() != 1:
        return machines.rerun_in_sandbox()
    from torch.distributed import TCPStore

    cluster = Cluster(3, memory_mb=8000)
    hosts = [cluster.add_machine(f"h{it}") for it in range(args.hosts)]
    listener = socket.create_server((OPERATOR, 29400))
    _rendezvous = TCPStore(
        OPERATOR, 29400, is_master=True, wait_for_workers=False, master_listen_fd=listener.detach()
    )
    (report, exits), (calm, _) = (
        run_torchrun(name, cluster, hosts, kills, args)
        for name, kills in [("killed", args.kills), ("calm", 0)]
    )
    over = report["log_loss"] / calm["log_loss"] - 1
    row = {"hosts": args.hosts, "trainers": args.trainers, "kills": args.kills, "steps": args.steps}
    row |= {"median_exit_s": np.median(exits), "longest_exit_s": max(exits), "limit_s": args.host_timeout + 1}
    save("elastic", row | {"log_loss": report["log_loss"], "over_calm_percent": 100 * over})
    return bool(max(exits) > args.host_timeout + 1 or over > LOSS_MARK)


def run_torchrun(name, cluster, hosts, kills, args):
    """Returns train.py's report, and how long the survivors of each kill took to exit."""

    def start(machine):
        flags = f"""--nnodes {args.hosts} --nproc-per-node {args.trainers} --max-restarts 1000
            --rdzv-id {name} --rdzv-backend c10d --rdzv-endpoint {OPERATOR}:29400
            --local-addr {machine.address}
            --rdzv-conf is_host=0,keep_alive_interval=1,keep_alive_max_attempt=3
            {ROOT}/examples/train.py {cluster.address} --device cpu --table {name} --steps {args.steps}
            --checkpoints {FOLDER}/{name} --save-every {2 * args.steps} --host-timeout {args.host_timeout}
            --report {FOLDER}/{name}.json {args.flags}"""
        command = machine.command([sys.executable, "-m", "torch.distributed.run", *flags.split()])
        environment = os.environ | {"GLOO_SOCKET_IFNAME": "eth0", "OMP_NUM_THREADS": "1"}
        # Otherwise a new torchrun waits for an address that the survivors have told only once.
        environment["TORCH_DISABLE_SHARE_RDZV_TCP_STORE"] = "1"
        with (FOLDER / f"{name}-{machine.name}.log").open("ab") as log:
            return subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def steps():
        has_table = any(it.name == name for it in cluster.client.tables())
        return cluster.client.moments([name])[0].steps if has_table else 0

    def ranks_on(machine):
        return [
            it for it in processes_on(machine) if b"LOCAL_RANK=" in Path(f"/proc/{it}/environ").read_bytes()
        ]

    launchers, chance, exits = {it: start(it) for it in hosts}, random.Random(0), []
    try:
        for number in range(1, kills + 1):
            step = max(number * args.steps // (kills + 1), steps() + 50)
            wait_until(lambda step=step: steps() >= step, f"step {step}", 300)
            victim = chance.choice(hosts)
            survivors = list(itertools.chain(*(ranks_on(it) for it in hosts if it is not victim)))
            signal_all(victim, signal.SIGKILL)
            killed_at = time.monotonic()
            wait_until(lambda ranks=survivors: not any(map(is_running, ranks)), "the survivors exit", 300)
            exits.append(time.monotonic() - killed_at)
            launchers[victim].wait()
            launchers[victim] = start(victim)
        assert not any([it.wait(PATIENCE_S) for it in launchers.values()]), "torchrun has failed"
    except BaseException:
        print((FOLDER / f"{name}-{hosts[0].name}.log").read_text()[-3000:], file=sys.stderr)
        raise
    return json.loads((FOLDER / f"{name}.json").read_text()), exits
