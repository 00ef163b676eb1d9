"""The PyTorch jobs of `many_machines`."""

import json
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import ddp_job
import numpy as np
import torch
import torch.distributed as dist
from all_to_all import exchange, shard_of
from ddp_job import PHASES, Contender, Job
from many_machines import MEETING_PORT
from torch import nn

import embank
import embank.torch

CONTENDERS = {
    "synchronous": Contender("all-to-all", "f32", hops=2),
    "one-hop": Contender("all-to-all", "int8", hops=1),
    "two-hops": Contender("all-to-all", "int8", hops=2),
    "free": Contender("free"),
    "embank": Contender("embank", "compact"),
    "embank-rounds": Contender("embank", "compact", stride=0),
}
BATCH, DIM, LR, TIMEOUT_S = 512, 64, 0.02, 5


def on_each_rank(work, options, layout):
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=work, args=(options, layout, it)) for it in range(options.workers)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(it.exitcode for it in processes):
        sys.exit("a rank failed")


def ranks(options, layout):
    if layout.role == "host":
        on_each_rank(compete, options, layout)


def compete(options, layout, local_rank):
    hosts, rank = len(layout.hosts), layout.hosts.index(layout.me) * options.workers + local_rank
    torch.set_num_threads(1)
    # Otherwise each group connects all pairs of its ranks, whether they ever talk or not.
    os.environ["TORCH_GLOO_LAZY_INIT"] = "1"
    meeting = f"tcp://{layout.hosts[0]}:{MEETING_PORT}"
    dist.init_process_group("gloo", meeting, rank=rank, world_size=hosts * options.workers)
    with tempfile.TemporaryDirectory() as folder:
        shape = hosts, options.workers, options.steps, 2, BATCH, DIM
        job = Job(Path(folder), "clicks", "deepfm", *shape, LR, options.seed, "direct")
        job = replace(job, timed_steps=options.timed_steps, model_ms=options.model_ms)
        ddp_job.prepare_without_weights(job, [rank])
        if any(CONTENDERS[it].kind == "all-to-all" for it in options.contenders):
            prepare_own_share(job, layout.address)
        for number, name in enumerate(options.contenders):
            job = replace(job, table=f"{options.run}-{number}")
            contender = CONTENDERS[name]
            if name == "embank":
                contender = replace(contender, stride=options.stride, skip_ramp=options.no_ramp)
            logits, labels, readings = ddp_job.train(job, contender, layout.address)
            loss = nn.functional.binary_cross_entropy_with_logits(logits.double(), labels.double())
            spent = [readings["end"][it] - readings["halfway"][it] for it in ("seconds", *PHASES)]
            dist.all_reduce(sums := torch.tensor([loss, *spent], dtype=torch.float64))
            loss, *spent = (sums / job.all_ranks).tolist()
            ms = [round(1e3 * it / (job.steps - job.halfway), 1) for it in spent]
            row = {"Run": options.run, "Rows": name, "Ranks": job.all_ranks, "Loss": f"{loss:.6f}"}
            row |= {"Loss": "no ramp"} if contender.skip_ramp else {}
            row |= {"Stride": readings["end"]["stride"], "Hot rows": readings["end"]["hot_rows"]}
            in_windows = readings["end"]["steps_in_windows"] - readings["halfway"]["steps_in_windows"]
            row["In windows"] = round(in_windows / (job.steps - job.halfway), 2)
            if rank == 0:
                with (layout.folder / "ranks.jsonl").open("a") as file:
                    print(json.dumps(row | dict(zip(("Step, ms", *PHASES), ms, strict=True))), file=file)
    dist.barrier()


def prepare_own_share(job, address):
    """Like `ddp_job.prepare`, which is too large for one machine here. Other ranks' parts are holes."""
    rank, everyone = dist.get_rank(), job.all_ranks
    ids = np.array(job.load("ids")[rank]).view(np.uint64)

    # Each id goes to the rank that its hash names, which numbers the ids of that shard.
    batch = embank.Batch(ids)
    owners = (batch.distinct * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(32)).astype(np.int64) % everyone
    order, ones = np.argsort(owners), [1] * everyone
    asked = np.bincount(owners, minlength=everyone).tolist()
    owed = exchange(torch.tensor(asked), ones, ones, None).tolist()
    arrived = exchange(torch.from_numpy(batch.distinct[order].view(np.int64)), asked, owed, None)
    owned, slots = arrived.unique(return_inverse=True)
    dist.all_reduce(share := torch.tensor(len(owned)), dist.ReduceOp.MAX)
    numbers = owners * (share := share.item())
    numbers[order] += exchange(slots, owed, asked, None).numpy()

    def write(name, values, place=rank):
        path = job.folder / f"{name}.npy"
        mode, shape = "r+" if path.exists() else "w+", (everyone, *values.shape)
        shape = (everyone * share, job.dim) if name.startswith("weights") else shape
        np.lib.format.open_memmap(path, mode, values.dtype, shape).reshape(everyone, -1)[place] = (
            values.ravel()
        )

    (job.folder / "numbers.npy").unlink()
    write("numbers", numbers.astype(np.int32)[batch.inverse].reshape(ids.shape))

    # In two hops a rank holds another shard than in one.
    shards = [shard_of(job, it) for it in range(everyone)]
    owned = nn.functional.pad(owned, (0, share - len(owned)))
    sent, received = (
        [share * (it == rank) for it in shards],
        [share * (it == shards[rank]) for it in range(everyone)],
    )
    with embank.connect(address, cache=embank.CacheConfig(wire="f32", threads=1), timeout=300) as client:
        untrained = ddp_job.open_table(client, job, f"untrained-{job.seed}", job.dim)
        for shard, its in (rank, owned), (shards[rank], exchange(owned, sent, received, None)):
            write(f"weights-{job.dim}", untrained.read(its.numpy().view(np.uint64))[0], shard)


def members(options, layout):
    from torchft.coordination import LighthouseServer

    if layout.role == "first":
        # It lives as long as this process, which waits for the first host.
        layout.lighthouse = LighthouseServer(
            bind=f"{layout.first}:{MEETING_PORT}",
            min_replicas=len(layout.hosts) * 3 // 4,
            join_timeout_ms=1000 * TIMEOUT_S,
            heartbeat_timeout_ms=2000,
        )
    elif layout.role == "host":
        on_each_rank(train_as_member, options, layout)


def train_as_member(options, layout, rank):
    import clicks
    import with_torchft
    from models import DeepFM

    host, began = layout.hosts.index(layout.me), time.time()
    torch.set_num_threads(1)
    meeting = (layout.folder / f"ranks-{host}").resolve().as_uri()
    dist.init_process_group("gloo", meeting, rank=rank, world_size=options.workers)
    lighthouse = f"http://{layout.first}:{MEETING_PORT}"
    manager = with_torchft.make_manager(host, TIMEOUT_S, layout.me, lighthouse_addr=lighthouse)
    with embank.connect(layout.address, cache=embank.CacheConfig(shared=f"{options.run}-{host}")) as client:
        torch.manual_seed(0)
        model = DeepFM(embank.torch.Embedding(with_torchft.open_table(client, options.run, DIM)), DIM)
        dense = torch.optim.Adam(model.parameters(), lr=1e-3)
        optimizer = embank.torch.Optimizer(
            model, dense=dense, members=manager, host_timeout=TIMEOUT_S, average=True
        )
        parallel, steps = with_torchft.distribute(model, manager), []
        data = clicks.generate(BATCH, seed=options.seed, rank=host * options.workers + rank)
        for batch in embank.torch.prefetch(data, model):
            optimizer.zero_grad()
            logits = parallel(batch.numbers, batch.ids)
            nn.functional.binary_cross_entropy_with_logits(logits, batch.labels).backward()
            dist.all_reduce(is_over := torch.tensor([float(time.time() > began + options.seconds)]))
            manager.allreduce(is_over).wait()
            before = manager.current_step()
            optimizer.step()
            if manager.current_step() > before:
                steps.append((time.time(), manager.num_participants()))
                if is_over:
                    break
        optimizer.drain()
    manager.shutdown(wait=False)
    if host == rank == 0:
        (layout.folder / "steps.json").write_text(json.dumps(steps))
        print_stalls(steps)


def print_stalls(steps):
    gaps = np.diff([it[0] for it in steps])
    print(f"{len(steps)} steps, usually of {1e3 * (usual := statistics.median(gaps)):.0f} ms")
    for at in np.flatnonzero(gaps > 2 * usual):
        (since, hosts), (_, then) = steps[at : at + 2]
        print(f"at {since:.1f}: a step of {gaps[at]:.2f} s, from {hosts} hosts to {then}")
