"""Moving a whole table in and out, and rolling one back."""

import itertools
import multiprocessing
import os
import re
import subprocess
import sys
import tempfile
import time
import zlib
from concurrent.futures import ProcessPoolExecutor
from ctypes import CDLL
from pathlib import Path

import numpy as np
from runner import ROOT, Options, save

import embank
from embank.serving import Reader

sys.path += [str(ROOT), str(ROOT / "tests")]
from harness import NO_CACHE, Cluster, Node, embank_command, wait_until
from harness.cluster import http_get
from testing.audit.hosts import OPERATOR, PATH, Network, sandboxed

PIECE = 250_000
OPTIMIZER = embank.RowwiseAdagrad(lr=0.05)


def moving():
    """Imports a table with its optimizer's state from one rank and from several, and reads it back by id.

    Each rank has cores of its own, in place of its own machine, and with --mbit a capped link. The servers
    have the other cores, whatever the number of ranks. Every bit is compared. A build without `Import`
    is timed on `import_table`, with no state. Each million rows of 64 floats take 1.5 GB of disk.
    """
    parser = Options(moving)
    parser.add("--rows", 20_000_000)
    parser.add("--dim", 64)
    parser.add("--servers", 8)
    parser.add("--shards", 480)
    parser.add("--ranks", [1, 4])
    parser.add("--cores", 1, "for each rank")
    parser.add("--mbit", [0], "each rank's link, or 0 for no cap")
    parser.add("--data", None, "where the servers keep their files, such as /dev/shm in place of many disks")
    args = parser.parse()
    if os.getpid() != 1:
        command = sandboxed([sys.executable, *sys.argv], ["ip"])
        return subprocess.run(command, env=os.environ | {"PATH": PATH}).returncode
    network, cores, apart = Network(), sorted(os.sched_getaffinity(0)), max(args.ranks) * args.cores
    os.sched_setaffinity(0, cores[apart:] or cores)
    for run, (mbit, ranks) in enumerate(itertools.product(args.mbit, args.ranks)):
        if ranks > 1 and not hasattr(embank, "Import"):
            continue
        hosts = [network.add_host(f"rank-{run}-{rank}") for rank in range(ranks)]
        for host in hosts if mbit else ():
            host.cap(mbit)
        places = [(it.name, cores[i * args.cores :][: args.cores] or cores) for i, it in enumerate(hosts)]
        with tempfile.TemporaryDirectory(dir=args.data) as folder:
            flags = ["--servers", args.servers, "--shards", args.shards, "--listen", f"{OPERATOR}:0"]
            with Node(data := Path(folder, "up"), ["up", *flags, "--insecure", "--data", data]) as cluster:
                seconds = move(args, cluster.address, places)
        save("moving", {"rows": args.rows, "dim": args.dim, "mbit": mbit, "ranks": ranks} | seconds)


def move(args, address, places):
    context = multiprocessing.get_context("spawn")
    with (
        embank.connect(address) as client,
        context.Manager() as manager,
        ProcessPoolExecutor(len(places), context) as pool,
    ):
        table = embank.TableInfo("ads", args.dim, OPTIMIZER, embank.Zeros(), embank.Staleness())
        importing = client.begin_import([table]) if hasattr(embank, "Import") else None
        common = args, address, importing and importing.ticket, (meeting := manager.Barrier(len(places)))
        sent = [pool.submit(send, *common, rank, place) for rank, place in enumerate(places)]
        starts, receipts = zip(*(it.result() for it in sent), strict=True)
        if importing:
            importing.finish(receipts)
        in_s = time.time() - min(starts)
        assert client.table_stats("ads")[0] == args.rows
        meeting.reset()
        checks = [pool.submit(check, *common, *it) for it in enumerate(places if importing else ())]
        return {"in_s": in_s, "out_s": max((it.result() for it in checks), default=None)}


def settle_in(args, meeting, rank, place):
    """Moves to a rank's host and cores. Returns its ids, weights and state once all ranks have theirs."""
    with open(f"/run/netns/{place[0]}") as namespace:
        assert CDLL(None).setns(namespace.fileno(), 0) == 0
    os.sched_setaffinity(0, place[1])
    ids = range(args.rows * rank // meeting.parties, args.rows * (rank + 1) // meeting.parties)
    random = np.random.default_rng(rank)
    rows = ids, random.random((len(ids), args.dim), np.float32), random.random(len(ids), np.float32)
    meeting.wait()
    return rows


def send(args, address, ticket, meeting, rank, place):
    ids, weights, sums = settle_in(args, meeting, rank, place)
    began = time.time()
    with embank.connect(address) as client:
        if ticket is None:
            return began, client.import_table("ads", weights, optimizer=OPTIMIZER)
        part = client.join_import(ticket)
        for piece in pieces(len(ids)):
            part.add("ads", weights[piece], ids=ids[piece], state={"sum": sums[piece]})
        return began, part.flush()


def check(args, address, _ticket, meeting, rank, place):
    (ids, weights, sums), seconds = settle_in(args, meeting, rank, place), 0
    with embank.connect(address) as client:
        for piece in pieces(len(ids), 4 * PIECE):
            began = time.time()
            found, state = client.read_rows("ads", ids[piece])
            seconds += time.time() - began
            assert np.array_equal(found, weights[piece]) and np.array_equal(state["sum"], sums[piece])
    return seconds


def pieces(count, size=PIECE):
    return [slice(first, first + size) for first in range(0, count, size)]


def rollback():
    """Rolls a table back on servers that are at 80% of --memory, calmly and then through kills.

    The calm run gives the time, the rise of the fullest server's memory, and the bytes logged over those of
    the changed rows. The kills hit servers, the coordinator and the command in turn, each while rows are
    loaded, and a follower of deltas runs meanwhile. The table and its reader must end with the save's digest.
    """
    parser = Options(rollback)
    parser.add("--memory-mib", 2048, "of each of three servers")
    parser.add("--dim", 64)
    parser.add("--shards", 12)
    parser.add("--changed", [0.01, 0.6], "the shares of the rows that change after the save")
    parser.add("--kills", 20)
    parser.add("--data", None, "where the servers keep their files, and the save")
    args = parser.parse()
    with tempfile.TemporaryDirectory(dir=args.data) as folder:
        flags = ["--memory", f"{args.memory_mib}MiB", "--checkpoint-root", folder]
        with (
            Cluster(Path(folder), servers=3, shards=args.shards, server_flags=flags) as cluster,
            embank.connect(cluster.address, cache=NO_CACHE, timeout=120) as client,
        ):
            trial = Trial(args, cluster, client)
            for changed in args.changed:
                row = trial.calmly(changed)
                row |= trial.through_kills(changed, row["seconds"])
                save("rollback", {"rows": trial.rows, "changed": changed} | row)


class Trial:
    def __init__(self, args, cluster, client):
        self.args, self.cluster, self.client, self.rows = args, cluster, client, 0
        self.random, self.url = np.random.default_rng(0), cluster.folder / "saved"
        step = args.memory_mib * 2**20 // (200 * 4 * (args.dim + 10))
        while max(self.metric("memory_bytes")) < 0.8 * args.memory_mib * 2**20:
            self.train(np.arange(self.rows, self.rows + step))
            self.rows += step
        client.checkpoint(self.url, progress=False)
        self.saved = self.digests()

    def calmly(self, changed):
        rows = self.change(changed)
        servers, memory = self.cluster.servers, [max(self.metric("memory_bytes"))]
        for server in servers:
            Path(f"/proc/{server.pid}/clear_refs").write_text("5")
        resident, logged = max(map(peak_resident, servers)), sum(self.metric("logged_bytes"))
        began, command = time.time(), self.start("restore", self.url, "--table=ads", "--overwrite")
        while command.poll() is None:
            memory.append(max(self.metric("memory_bytes")))
            time.sleep(0.01)
        row = {
            "seconds": time.time() - began,
            "memory_rise": max(memory) / memory[0] - 1,
            "rss_rise": max(map(peak_resident, servers)) / resident - 1,
            "logged": (sum(self.metric("logged_bytes")) - logged)
            / (2 * rows * (36 + 4 * (self.args.dim + 1))),
        }
        assert command.returncode == 0 and self.digests() == self.saved
        return row

    def through_kills(self, changed, calm_s):
        served, kills, roll_backs = self.cluster.folder / f"served-{changed}", 0, 0
        victims = itertools.cycle([*self.cluster.servers, None, *self.cluster.coordinators])
        self.client.export("ads", served, progress=False)
        follower = self.start("export", "ads", served, "--follow", "--every=2")
        reader = Reader(served)
        try:
            while kills < self.args.kills:
                self.change(changed)
                command, roll_backs = None, roll_backs + 1
                while command is None or command.poll() != 0:
                    if command is None or command.returncode:
                        command = self.start("restore", self.url, "--table=ads", "--overwrite")
                    time.sleep(self.random.uniform(0, calm_s / 2))
                    if kills < self.args.kills and self.is_loading():
                        (victim := next(victims) or command).kill()
                        kills += 1
                        if victim is not command:
                            victim.start()
                assert self.digests() == self.saved
            ended = time.time()

            def has_caught_up():
                assert follower.poll() is None, "the follower has ended"
                reader.refresh()
                return reader.as_of.timestamp() > ended

            wait_until(has_caught_up, "the follower goes on")
            assert [zlib.crc32(reader.lookup(np.array(it))) for it in self.ids()] == [
                it[0] for it in self.saved
            ]
        finally:
            follower.kill()
        self.cluster.wait_until_redundant()
        return {"kills": kills, "roll_backs": roll_backs}

    def change(self, share):
        """Trains that share of the rows, deletes a few of them, and adds as many. Returns their number."""
        ids = self.random.permutation(self.rows)[: int(share * self.rows)]
        self.train(ids)
        self.client.table("ads").delete(ids[:1000])
        self.train(self.rows + np.arange(1000))
        return len(ids)

    def train(self, ids):
        table = self.client.table("ads", self.args.dim, optimizer=OPTIMIZER)
        for piece in pieces(len(ids), 20_000):
            table.update(ids[piece], self.random.random((len(ids[piece]), self.args.dim), np.float32))
        table.flush()

    def ids(self):
        return [range(self.rows + 1000)[piece] for piece in pieces(self.rows + 1000)]

    def digests(self):
        found = (self.client.read_rows("ads", ids) for ids in self.ids())
        return [(zlib.crc32(weights), zlib.crc32(state["sum"])) for weights, state in found]

    def is_loading(self):
        return any(it["loading"] for it in self.client.status()["tables"])

    def start(self, command, *args):
        command = [*embank_command(), command, self.cluster.address, *map(str, args)]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def metric(self, name):
        """Its sum on each server."""
        texts = (http_get(it["metrics"])[1] for it in self.client.status()["servers"])
        line = rf"^embank_{name}(?:_total)?(?:{{.*}})? (\S+)$"
        return [sum(map(float, re.findall(line, text, re.MULTILINE))) for text in texts]


def peak_resident(server):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1])
