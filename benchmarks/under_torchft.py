"""DeepFM under the real torchft, while its hosts and servers come and go."""

import collections
import contextlib
import itertools
import logging
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time
import warnings
from datetime import timedelta
from pathlib import Path

import machines
import numpy as np
import torch
import torch.distributed as dist
from machines import FOLDER, PATIENCE_S, Cluster, shared, signal_all
from runner import Options, print_table, save, spread

import embank
import embank.torch
from embank.workloads import Stream

# isort: split
import clicks
import with_torchft
from models import DeepFM
from scores import evaluate

from testing.audit.hosts import OPERATOR

MOST_STEPS, MOST_LIVES, COUNTERS = 1 << 20, 1000, 16
STEPS, UPDATES, HAS_CLOSED = range(3)
SLACK_S, LOSS_MARK, SPEED_MARK = 0.5, 0.0005, 0.95
FAULTS = "kill", "freeze", "notice", "cut off", "cut from servers", "failover"


def add_options(parser, *, dim, batch, model_ms):
    parser.add("--hosts", 8)
    parser.add("--trainers", 2, "on each host")
    parser.add("--dim", dim)
    parser.add("--batch", batch)
    parser.add("--model-ms", model_ms, "of sleep in each step, for a GPU's share")
    parser.add("--timeout", 2.0, "of the all-reduce and the lighthouse's join, and the host_timeout")
    parser.add("--heartbeat-timeout", 1.0)
    parser.add("--wire", None, "f32 also has the counting rows held back", choices=["f32", "compact"])
    parser.add("--seed", 0)


def churn():
    """Random kills, freezes, cuts, notices, joins and failovers, and then a calm run on the same batches.

    An event's stall is the longest gap between two steps until the next. Its limit is the all-reduce's
    timeout, the lighthouse's and half a second, unless a server fails. Each trainer counts its steps in rows
    of its own, which must be exact unless it was killed. The updates that never arrive must be those in
    `updates_abandoned`, within two steps of each killed host. Held-out log loss must be within 0.05%.

    The exit status is 1 if a mark is missed. It needs 32 cores, nftables and torchft.
    """
    parser = Options(churn)
    add_options(parser, dim=16, batch=128, model_ms=20)
    parser.add("--servers", 4)
    parser.add("--events", 200)
    parser.add("--faults", list(FAULTS), choices=FAULTS)
    parser.add("--no-calm", False, "skip the calm run, and the wait for `updates_abandoned`")
    args = parser.parse()
    if os.getpid() != 1:
        return machines.rerun_in_sandbox()
    cluster = Cluster(args.servers)
    hosts = [cluster.add_machine(f"h{it}") for it in range(args.hosts)]
    job, chance = Job("churn", cluster, hosts, args), random.Random(args.seed)
    while len(job.events) < args.events:
        job.suffer(chance.choice(args.faults), chance)
    batches, loss = job.finish()
    stalls, limit = job.stalls(), args.timeout + max(args.timeout, args.heartbeat_timeout) + SLACK_S
    job.explain(limit)
    print_table(
        [{"event": key, "times": len(it), "stall, s": spread(it, "{:.2f}")} for key, it in stalls.items()]
    )
    longest = max(max(it) for key, it in stalls.items() if "server " not in key and key != "failover")
    row = {"hosts": args.hosts, "trainers": args.trainers, "events": len(job.events), "batches": batches}
    row |= {"longest_stall_s": longest, "limit_s": limit, "crashes": job.crashes, "log_loss": loss}
    lost, two_steps = job.check_counts()
    row |= {"updates_lost": lost, "two_steps": two_steps}
    is_missed = longest > limit
    if not args.no_calm:
        args.model_ms = 0
        calm = Job("calm", cluster, hosts, args, batches)
        over = loss / calm.finish()[1] - 1
        calm.check_counts()
        abandoned = cluster.updates_abandoned(job.last_death)
        row |= {"over_calm_percent": 100 * over, "updates_abandoned": abandoned}
        is_missed |= over > LOSS_MARK or abs(lost - abandoned) > two_steps
    save("churn", row)
    return bool(is_missed)


def steady():
    """The share of its calm speed that a job keeps while it loses a server or a trainer host in turn.

    Each is killed, and replaced 10 s later by a new one, which has an empty disk or no weights. Only samples
    of committed steps count. The calm speed is the better of two: before the first fault, and after the last
    rebuild. So a job that stays slow cannot lower its own mark.

    The exit status is 1 under 95%. It needs 32 cores, 40 GB of memory, nftables and torchft.
    """
    parser = Options(steady)
    add_options(parser, dim=64, batch=512, model_ms=30)
    parser.add("--servers", 6)
    parser.add("--rows", 20_000_000)
    parser.add("--seconds", 720)
    parser.add("--every", 120, "seconds between losses")
    parser.add("--calm-seconds", 30)
    args = parser.parse()
    if os.getpid() != 1:
        return machines.rerun_in_sandbox()
    cluster = Cluster(args.servers, memory_mb=4000 + args.rows * 1000 // args.servers // 10**6)
    cluster.fill(with_torchft.open_table(cluster.client, "steady", args.dim), args.rows)
    job = Job("steady", cluster, [cluster.add_machine(f"h{it}") for it in range(args.hosts)], args)
    chance = random.Random(args.seed)
    time.sleep(args.calm_seconds / 2)
    before, began = job.watch(args.calm_seconds), time.monotonic()
    for number in range(args.seconds // args.every):
        time.sleep(max(0, began + number * args.every - time.monotonic()))
        (job.lose_host if number % 2 else job.lose_server)(chance)
    time.sleep(max(0, began + args.seconds - time.monotonic()))
    cluster.wait_until_whole()
    after, kept = job.watch(args.calm_seconds), job.speed(began, args.seconds)
    for number in range(args.seconds // args.every):
        seconds = [job.speed(began + number * args.every + it, 10) for it in range(0, args.every, 10)]
        print("host  " if number % 2 else "server", *(f"{it / max(before, after):.2f}" for it in seconds))
    job.finish()
    job.check_counts()
    row = {"hosts": args.hosts, "rows": args.rows, "seconds": args.seconds, "crashes": job.crashes}
    row |= {"calm_before": before, "calm_after": after, "samples_per_s": kept}
    row |= {"longest_stall_s": max(map(max, job.stalls().values())), "share": kept / max(before, after)}
    save("steady", row)
    return row["share"] < SPEED_MARK


class Records:
    """What a job's trainers write down as they go."""

    def __init__(self, name, args):
        self.ends = shared(f"{name}-ends", MOST_STEPS, np.float64)
        self.hosts = shared(f"{name}-hosts", MOST_STEPS)
        self.lives = shared(f"{name}-lives", (MOST_LIVES, args.trainers, 3))
        # The latest step, how many batches of hosts there have been, and after how many the job ends.
        self.progress = shared(f"{name}-progress", 3)


class Job:
    def __init__(self, name, cluster, hosts, args, batches=2**62):
        self.name, self.cluster, self.machines, self.args = name, cluster, hosts, args
        self.records, self.events, self.crashes = Records(name, args), [], 0
        self.records.progress[2], self.last_death = batches, 0
        self.lives, self.killed, self.present = [], set(), {}
        self.context = multiprocessing.get_context("forkserver")
        self.context.set_forkserver_preload([__name__, "torch._dynamo"])
        self.table = with_torchft.open_table(cluster.client, name, args.dim)
        counting = embank.Staleness(adaptive=False) if args.wire == "f32" else embank.Staleness(slack=0)
        self.counts = cluster.client.table(
            f"{name}-counts", 1, optimizer=embank.Sgd(1), init=embank.Zeros(), staleness=counting
        )
        self.updates_before = cluster.client.table_stats(name)[1]
        flags = {
            "bind": f"{OPERATOR}:29510",
            "min_replicas": args.hosts if name == "calm" else args.hosts // 2 + 1,
            "join_timeout_ms": int(1000 * args.timeout),
            "heartbeat_timeout_ms": int(1000 * args.heartbeat_timeout),
            "quorum_tick_ms": 20,
        }
        command = [
            Path(sys.executable).with_name("torchft_lighthouse"),
            *(f"--{key}={it}" for key, it in flags.items()),
        ]
        self.lighthouse = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for machine in hosts:
            self.start(machine)
        self.wait_for(args.hosts, steps=20)

    def start(self, machine):
        place = self.name, self.cluster.address, machine.name, machine.address, len(self.lives)
        ranks = [
            self.context.Process(target=train, args=(*place, it, self.args))
            for it in range(self.args.trainers)
        ]
        for rank in ranks:
            rank.start()
        self.present[machine] = len(self.lives)
        self.lives.append(ranks)

    def kill(self, machine):
        signal_all(machine, signal.SIGKILL)
        self.killed.add(self.present.pop(machine))
        self.last_death = time.monotonic()

    def wait_for(self, hosts, steps=3):
        """Until so many hosts have taken some steps together. One that has crashed is replaced."""
        first, deadline = self.records.progress[0] + 1, time.monotonic() + 120
        while (self.records.hosts[first : self.records.progress[0] + 1][-steps:] == hosts).sum() < steps:
            for machine, life in list(self.present.items()):
                if any(it.exitcode for it in self.lives[life]):
                    self.crashes += 1
                    self.wait_for_exit(machine)
                    print(
                        f"A host crashed after {self.events[-1:]}: {last_words(self.name, life)}", flush=True
                    )
                    self.start(machine)
            assert time.monotonic() < deadline, f"stuck after {self.events[-3:]}: {self.describe()}"
            time.sleep(0.01)

    def describe(self):
        return "".join(f"\n{it.name}: {last_words(self.name, life)}" for it, life in self.present.items())

    def wait_for_exit(self, machine):
        for rank in self.lives[self.present.pop(machine)]:
            rank.join(PATIENCE_S)

    def note(self, event):
        self.events.append((time.monotonic(), event))

    def suffer(self, fault, chance):
        """One fault, and its repair once the job has gone on."""
        cluster, machine, others = self.cluster, chance.choice(self.machines), self.args.hosts - 1
        if fault == "failover":
            cluster.wait_until_whole()
        time.sleep(chance.uniform(0.1, 0.4))
        self.note(fault)
        if fault == "failover":
            (server := chance.choice(cluster.servers)).stop()
            self.wait_for(others + 1, steps=5)
            self.note("server returns")
            server.start()
        elif fault == "freeze":
            signal_all(machine, signal.SIGSTOP)
            self.wait_for(others)
            self.note("thaw")
            signal_all(machine, signal.SIGCONT)
        elif fault.startswith("cut"):
            with cluster.cut(machine, None if fault == "cut off" else [it.host for it in cluster.servers]):
                self.wait_for(others)
                self.note("reconnection")
        else:
            if fault == "kill":
                self.kill(machine)
            else:
                chance.choice(self.lives[self.present[machine]]).terminate()
                self.wait_for_exit(machine)
            self.wait_for(others)
            self.note("join")
            self.start(machine)
        self.wait_for(others + 1)

    def lose_host(self, chance):
        self.note("kill")
        self.kill(machine := chance.choice(self.machines))
        time.sleep(10)
        self.start(machine)
        self.wait_for(self.args.hosts)

    def lose_server(self, chance):
        self.note("failover")
        self.cluster.servers.pop(chance.randrange(len(self.cluster.servers))).stop()
        time.sleep(10)
        self.cluster.servers.append(self.cluster.new_server())
        self.wait_for(self.args.hosts)

    def speed(self, began, seconds):
        """In samples a second."""
        is_within = (self.records.ends >= began) & (self.records.ends < began + seconds)
        return float(self.records.hosts[is_within].sum() * self.args.trainers * self.args.batch / seconds)

    def watch(self, seconds):
        began = time.monotonic()
        time.sleep(seconds)
        return self.speed(began, seconds)

    def finish(self):
        """Returns how many batches of hosts the job has taken, and its held-out log loss."""
        self.note("end")
        progress = self.records.progress
        progress[2] = progress[2] if progress[2] < 2**62 else progress[1] + 100 * self.args.hosts
        for machine in self.machines:
            self.wait_for_exit(machine)
        self.lighthouse.kill()
        self.lighthouse.wait()
        states = [torch.load(it) for it in FOLDER.glob(f"{self.name}-*.pt")]
        assert all(torch.equal(it[key], states[0][key]) for it in states for key in it), (
            "dense weights differ"
        )
        model = DeepFM(embank.torch.Embedding(self.table), self.args.dim)
        model.tower.load_state_dict(states[0])
        heldout = itertools.islice(clicks.generate(8192, seed=self.args.seed, rank=None), 64)
        return int(progress[1]), evaluate(model, heldout, with_torchft.CPU).log_loss

    def stalls(self):
        ends = np.sort(self.records.ends[self.records.ends > 0])
        gaps, middles, stalls = np.diff(ends), (ends[1:] + ends[:-1]) / 2, collections.defaultdict(list)
        for (began, event), (ended, _) in itertools.pairwise(self.events):
            stalls[event].append(float(gaps[(middles >= began) & (middles < ended)].max(initial=0)))
        return stalls

    def explain(self, limit):
        """Prints who waited for what in the longest stall, if that is over the limit."""
        ends = np.sort(self.records.ends[self.records.ends > 0])
        began, ended = max(itertools.pairwise(ends), key=lambda it: it[1] - it[0])
        if ended - began > limit:
            print("After", [event for at, event in self.events if at < ended][-1], end=":")
            waits = sorted(it.split() for it in (FOLDER / f"{self.name}.waits").read_text().splitlines())
            for at, seconds, who, phase in (it for it in waits if began - 1 < float(it[0]) < ended):
                print(f" {who} {phase} {float(at) - began:.1f}+{float(seconds):.1f}", end=",")

    def check_counts(self):
        """Returns the lost updates of the main table, and those of two steps of each killed host."""
        lives = self.records.lives[: len(self.lives)]
        counted = self.counts.read(np.arange(lives[..., 0].size * COUNTERS))[0].reshape(*lives.shape[:2], -1)
        for life, (records, found) in enumerate(zip(lives, counted, strict=True)):
            lost = records[:, STEPS, None] - found
            # A trainer may be killed between a step and its record.
            allowed = range(-1, 66) if life in self.killed else [0]
            assert life in self.killed or records[:, HAS_CLOSED].all(), last_words(self.name, life)
            assert np.isin(lost, allowed).all(), f"life {life} has lost {lost}: {last_words(self.name, life)}"
        applied = self.cluster.client.table_stats(self.name)[1] - self.updates_before
        lost, in_a_step = (
            lives[..., UPDATES].sum() - applied,
            lives[..., UPDATES].sum() / lives[..., STEPS].sum(),
        )
        assert self.killed or not lost, f"{lost} updates are missing"
        return int(lost), int(2 * len(self.killed) * self.args.trainers * in_a_step)


def last_words(name, life):
    logs = sorted(FOLDER.glob(f"{name}-{life}-*.log"))
    return " | ".join(it.read_text().strip().rpartition("\n")[2][:200] for it in logs)


def train(name, address, machine, hostname, life, rank, args):
    machines.enter(machine)
    os.dup2(os.open(FOLDER / f"{name}-{life}-{rank}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    os.environ["GLOO_SOCKET_IFNAME"] = "eth0"
    logging.disable(logging.WARNING)
    warnings.simplefilter("error", embank.StalenessWarning)
    torch.set_num_threads(1)
    torch.manual_seed(args.seed)
    dist.init_process_group(
        "gloo", f"file://{FOLDER}/{name}-{life}.store", rank=rank, world_size=args.trainers
    )
    records, notices = Records(name, args), []
    own, counters = records.lives[life, rank], (life * args.trainers + rank) * COUNTERS + np.arange(COUNTERS)
    signal.signal(signal.SIGTERM, lambda *_: notices.append(True))

    @contextlib.contextmanager
    def timed(phase):
        began = time.monotonic()
        yield
        if (seconds := time.monotonic() - began) > SLACK_S / 2:
            with (FOLDER / f"{name}.waits").open("a") as waits:
                print(began, seconds, f"{machine}/{rank}", phase, file=waits)

    def batch(of_hosts):
        """Batches go by their number, so that a calm run has the same."""
        ids, labels = Stream("clicks", seed=args.seed, worker=of_hosts * args.trainers + rank).take(
            args.batch
        )
        return torch.from_numpy(ids.view(np.int64)), torch.from_numpy(labels)

    client = embank.connect(address, cache=embank.CacheConfig(wire=args.wire))
    counts, numbers = client.table(f"{name}-counts"), torch.zeros(args.batch, clicks.NUMBERS)
    model = DeepFM(embank.torch.Embedding(client.table(name)), args.dim)
    dense = torch.optim.Adagrad(model.parameters(), lr=0.01)
    parallel_options = {
        "lighthouse_addr": f"http://{OPERATOR}:29510",
        "connect_timeout": timedelta(seconds=60),
    }
    manager = with_torchft.make_manager(life, args.timeout, hostname, init_sync=False, **parallel_options)
    both = torch.nn.ModuleList([model, embank.torch.Embedding(counts)])
    optimizer = embank.torch.Optimizer(
        both, dense=dense, members=manager, host_timeout=args.timeout, average=True
    )
    parallel, ahead = with_torchft.distribute(model, manager), {}
    try:
        while manager.batches_committed() < records.progress[2]:
            dist.all_reduce(has_notice := torch.tensor([len(notices)]))
            if has_notice:
                break
            with timed("quorum"):
                optimizer.zero_grad()
                seat, hosts = manager.participating_rank() or 0, manager.num_participants()
            number = manager.batches_committed() + seat
            ids, labels = ahead.get(number) or batch(number)
            with timed("rows"):
                logits = parallel(numbers, ids)
            ahead = {key: it for key, it in ahead.items() if key > number}
            ahead[number + 2 * hosts] = batch(number + 2 * hosts)
            model.embedding.prefetch(ahead[number + 2 * hosts][0], steps_ahead=2)
            time.sleep(args.model_ms / 1e3)
            with timed("all-reduce"):
                torch.nn.functional.binary_cross_entropy_with_logits(logits, labels).backward()
            with timed("commit"):
                if not manager.should_commit():
                    continue
            if manager.is_participating():
                counts.update(counters, -np.ones((COUNTERS, 1), np.float32))
            with timed("step"):
                optimizer.step()
            if manager.is_participating():
                own[STEPS], own[UPDATES] = own[STEPS] + 1, own[UPDATES] + len(embank.Batch(ids.numpy()))
            if rank == 0 and (step := manager.current_step()) > records.progress[0]:
                records.ends[step], records.hosts[step] = time.monotonic(), hosts
                records.progress[:2] = step, manager.batches_committed()
        else:
            torch.save(model.tower.state_dict(), FOLDER / f"{name}-{life}-{rank}.pt")
    finally:
        optimizer.drain()
        client.close()
        own[HAS_CLOSED] = True
    manager.shutdown(wait=False)
