"""Readers that follow a model's versions while it trains: how late their answers are, and what it costs."""

import contextlib
import hashlib
import math
import multiprocessing
import os
import re
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from runner import ROOT, Options, save

import embank
import embank.serving

sys.path.append(str(ROOT / "tests"))
from harness import Cluster, Node, free_port

# The share of the rows that each table has, and a sample's ids in it.
TABLES = {"ads": (0.8, 20), "users": (0.2, 6)}
BATCH = 512
WARM_UP_S = 2


def versions():
    """Trains two filled tables in PyTorch and publishes them, while Triton's client calls `embank serve`.

    Ids follow Zipf's law. Each caller sends at a fixed rate, and a call's time counts from when it was due.
    Every call also asks for the hottest rows, which change in each step: all answers of one version must have
    the same bits there. In the end the rows that are served are compared with the cluster's. The readers
    divide half of the cores among them, in place of machines, and the callers have an eighth. It needs
    `tritonclient[grpc]`. The exit status is 1 if a mark is missed.
    """
    parser = Options(versions)
    parser.add("--rows", 10_000_000)
    parser.add("--dim", 64)
    parser.add("--shards", 8)
    parser.add("--readers", 4)
    parser.add("--callers", 4)
    parser.add("--samples", [100], "in a call, of 26 ids each")
    parser.add("--rate", 100.0, "calls a second of each caller, at up to 100 samples; with 0, back to back")
    parser.add("--every", 1.0, "seconds from one version to the next")
    parser.add("--step-ms", 10.0, "how long the model computes")
    parser.add("--seconds", 20.0, "for each size of call")
    parser.add("--versions-in", None, "where they are written, such as /dev/shm in place of another machine")
    args = parser.parse()
    cores, context = sorted(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")
    training, serving, calling = np.split(cores, [len(cores) * 3 // 8, len(cores) * 7 // 8])
    os.sched_setaffinity(0, training.tolist())
    with contextlib.ExitStack() as stack:
        folder, url = (
            stack.enter_context(tempfile.TemporaryDirectory(dir=it)) for it in (None, args.versions_in)
        )
        cluster = stack.enter_context(
            Cluster(Path(folder), 4, args.shards, server_flags=["--checkpoint-root", url])
        )
        client, rng = stack.enter_context(embank.connect(cluster.address)), np.random.default_rng(0)
        for name, (share, _) in TABLES.items():
            weights = rng.standard_normal((int(share * args.rows), 1), np.float32) * rng.random(
                args.dim, np.float32
            )
            client.import_table(name, weights, optimizer=embank.RowwiseAdagrad(lr=0.05))
        ours, theirs = context.Pipe()
        context.Process(target=train, args=(args, cluster.address, url, theirs), daemon=True).start()
        theirs.close()
        row = ours.recv()

        began, peers = time.monotonic(), ",".join(f"127.0.0.1:{free_port()}" for _ in range(args.readers))
        command = ["serve", url, "--peers", peers, "--part"]
        readers = [
            Node(Path(folder, f"reader-{it}"), [*command, f"{it}/{args.readers}"])
            for it in range(args.readers)
        ]
        for reader, own in zip(readers, np.array_split(serving, args.readers), strict=True):
            os.sched_setaffinity(0, own.tolist() or serving.tolist())
            stack.callback(reader.spawn().kill)
        for reader in readers:
            reader.wait_until_ready()
        row["start_s"] = time.monotonic() - began
        held = [int(re.search(r"rows=(\d+)", it.log.read_text())[1]) for it in readers]
        row["largest_share"] = max(held) / sum(held)

        for reader, own in zip(readers, np.array_split(serving, args.readers)) if os.environ.get("PIN") else ():
            tids = sorted(map(int, os.listdir(f"/proc/{reader.pid}/task")))
            for tid in tids:
                os.sched_setaffinity(tid, own[-1:].tolist() if tid == tids[-1] else own[:-1].tolist())
        ours.send("go")
        def stat(pid):
            f = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()
            return np.array([int(f[it]) for it in (7, 11, 12)] + [int(Path("/proc/stat").read_text().split()[8])])
        before = stat(readers[0].pid)
        os.sched_setaffinity(0, calling.tolist())
        addresses = [readers[it % len(readers)].address for it in range(args.callers)]
        with context.Pool(args.callers) as pool:
            sizes = [
                summary(args, it, pool.starmap(call, [(args, it, at) for at in addresses]))
                for it in args.samples
            ]
        print("D faults user sys steal", stat(readers[0].pid) - before)
        with contextlib.suppress(OSError):
            print("D run/wait ms", [[int(x) // 10**6 for x in it.read_text().split()[:2]] for it in Path(f"/proc/{readers[0].pid}/task").glob("*/schedstat")])
        ours.send("stop")
        row |= ours.recv()
        print("D write_ms", row["write_ms"])
        row["reader_bytes_a_row"] = max(
            peak_bytes(it.pid) / rows for it, rows in zip(readers, held, strict=True)
        )
        check_rows(args, client, readers[0].address, row.pop("latest"))
    for size in sizes:
        save("versions", {"rows": args.rows, "dim": args.dim, "shards": args.shards} | size | row)
    is_late = any(it["errors"] or (it["ids"] <= 2600 and it["p99_ms"] > 5) for it in sizes)
    return is_late or row["largest_share"] > 1.2 / args.readers or row["every_s"] > 1.05 * args.every


def draw(rng, args, samples):
    def ids(rows, fields):
        ranks = np.exp(rng.random((samples, fields)) * math.log(rows)).astype(np.int64)
        ranks[0] = np.arange(1, fields + 1)
        return ranks * 1_000_003 % rows

    return {name: ids(int(share * args.rows), fields) for name, (share, fields) in TABLES.items()}


def train(args, address, url, pipe):
    import torch

    torch.set_num_threads(1)
    client, rng = embank.connect(address), np.random.default_rng(1)
    model = torch.nn.ModuleDict({name: embank.torch.EmbeddingBag(client.table(name)) for name in TABLES})
    model["head"] = torch.nn.Linear(args.dim, 1)
    model["rest"] = torch.nn.Linear(1024, 1024)  # Only to be published.
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model["head"].parameters(), lr=0.01))

    def train_until(end):
        steps = 0
        while not steps or time.monotonic() < end:
            pooled = sum(model[name](torch.from_numpy(ids)) for name, ids in draw(rng, args, BATCH).items())
            (model["head"](pooled) - torch.randn(BATCH, 1)).square().mean().backward()
            time.sleep(args.step_ms / 1000)
            optimizer.step()
            optimizer.zero_grad()
            steps += 1
        return steps

    def speed_alone():
        return train_until(time.monotonic() + args.seconds / 4) / (args.seconds / 4)

    began = time.monotonic()
    embank.torch.publish(url, model)
    first_s = time.monotonic() - began
    train_until(time.monotonic() + WARM_UP_S)
    before = speed_alone()
    pipe.send({"first_version_s": first_s})
    pipe.recv()
    began, steps, stalls, writes, timer = time.monotonic(), 0, [], [], ThreadPoolExecutor()
    while not pipe.poll():
        steps += train_until(began + (len(stalls) + 1) * args.every)
        cut = time.monotonic()
        latest = embank.torch.publish(url + os.environ.get("ASIDE", ""), model, wait=False)
        stalls.append(time.monotonic() - cut)
        writes.append(timer.submit(lambda it=latest, cut=cut: it.result() and time.monotonic() - cut))
    took = time.monotonic() - began
    writes = [it.result() for it in writes]
    row = {
        "every_s": took / len(stalls),
        "stall_ms": 1000 * np.median(stalls),
        "write_ms": 1000 * np.median(writes),
    }
    row |= {"longest_write_ms": 1000 * max(writes), "speed_kept": 2 * steps / took / (before + speed_alone())}
    pipe.send(row | {"latest": embank.torch.publish(url, model)})
    client.close()


def connect(address):
    import tritonclient.grpc as triton

    settings = [("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", -1)]
    caller = triton.InferenceServerClient(address, channel_args=settings)

    def look_up(ids, version=""):
        if len(ids["ads"]) == 2 and hasattr(look_up, "last"):
            caller.is_server_live()
            return look_up.last
        inputs = [
            triton.InferInput(name, it.shape, "INT64").set_data_from_numpy(it) for name, it in ids.items()
        ]
        answer = caller.infer("rows", inputs, version)
        look_up.last = answer.get_response(), {name: answer.as_numpy(name) for name in ids}
        return look_up.last

    return look_up


def call(args, samples, address):
    """Returns each call's time and its version's age, the errors' count, and each version's hottest rows."""
    from tritonclient.utils import InferenceServerException

    look_up, rng = connect(address), np.random.default_rng()
    calls, errors, hottest = [], 0, set()
    gap = args.rate and max(1, samples / 100) / args.rate
    began = due = time.monotonic() + rng.random() * gap
    while due < began + WARM_UP_S + args.seconds:
        ids = draw(rng, args, samples)
        due = due + gap if gap else time.monotonic()
        free = max(due, time.monotonic())
        time.sleep(max(0, due - time.monotonic()))
        woke, cpu = time.monotonic(), time.process_time()
        try:
            answer, rows = look_up(ids)
        except InferenceServerException:
            errors += 1
            continue
        if due > began + WARM_UP_S:
            calls.append(
                (time.monotonic() - due, time.time() - answer.parameters["created_ms"].int64_param / 1000, woke - free, time.process_time() - cpu, time.monotonic() - woke)
            )
        hottest.add((answer.model_version, hashlib.sha1(np.vstack([it[0] for it in rows.values()])).digest()))
    return calls, errors, hottest


def summary(args, samples, results):
    calls, errors, hottest = zip(*results, strict=True)
    (times, ages, late, cpu, own), hottest = np.concatenate(calls).T, set().union(*hottest)
    q = lambda x: np.round(1000 * np.percentile(x, [50, 90, 99, 100]), 1).tolist()
    phase = ((ages - times) % 1 * 25).astype(int)
    print("D", samples, "all", q(times), "call", q(own), "wake", q(late), "cpu", q(cpu))
    print("D p90 by phase", *(round(1000 * np.percentile([0, *times[phase == it]], 90), 1) for it in range(25)), flush=True)
    assert len(dict(hottest)) == len(hottest), "two answers of one version differ"
    assert len({bits for _, bits in hottest}) == len(hottest), "two versions gave the same rows"
    row = {"ids": 26 * samples, "calls_a_s": len(times) / args.seconds, "errors": sum(errors)}
    row |= {f"p{it:g}_ms": 1000 * np.percentile(times, it) for it in (50, 99, 99.9, 100)}
    return row | {"versions_seen": len(hottest), "oldest_s": ages.max()}


def check_rows(args, client, address, version):
    ids = draw(np.random.default_rng(2), args, 10_000)
    for name, served in connect(address)(ids, str(version))[1].items():
        exact = client.table(name).read(ids[name])[0]
        assert (abs(served - exact) <= 0.004 * abs(exact).max(-1, keepdims=True)).all(), (
            "wrong rows were served"
        )


def peak_bytes(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return 1024 * max(map(int, re.findall(r"Vm(?:HWM|RSS):\s*(\d+)", status)))
