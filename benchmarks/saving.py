"""What a save costs a job."""

import hashlib
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
from runner import EMBANK, Options, save
from torch import nn

import embank
import embank.torch

FIELDS, BATCH, DIM = 26, 512, 64
CALM_STEPS, STEPS_AFTER_A_SAVE = 40, 3


def saves():
    """Saves a job under DDP in the background, with and without a drain, and times its steps.

    A stall is the time of the call, plus what the next three steps take beyond calm ones. The first save
    writes all rows. The last is rolled back to, and must have the rows that were read at its cut.
    """
    options = Options(saves)
    options.add("--rows", 2_000_000)
    options.add("--shards", 480)
    options.add("--servers", 4)
    options.add("--hosts", 4, "of one rank each")
    options.add("--model-ms", 43.0, "for which the model sleeps")
    options.add("--dense", 250_000, "weights, under Adam")
    options.add("--mature", False, "give every row the longest lease")
    options.add("--saves", 4, "of which every other one drains")
    options.add("--into", tempfile.gettempdir(), "where the saves go")
    options = options.parse()
    with tempfile.TemporaryDirectory() as data, tempfile.TemporaryDirectory(dir=options.into) as url:
        flags = f"--servers={options.servers}", f"--shards={options.shards}", f"--checkpoint-root={url}"
        command = [*EMBANK, "up", f"--data={data}/cluster", "--listen=127.0.0.1:0", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                address = next(it for it in up.stdout if it.startswith("ready")).split()[1]
                with embank.connect(address, timeout=300) as client:
                    rows = np.full((options.rows, DIM), 0.01, np.float32)
                    client.import_table("ads", rows, optimizer=embank.RowwiseAdagrad(0.05), progress=False)
                    client.table("ads", staleness=embank.Staleness(adaptive=not options.mature))
                    del rows
                torch.multiprocessing.spawn(run_rank, (options, address, Path(data), url), options.hosts)
            finally:
                up.terminate()


class Model(nn.Module):
    def __init__(self, table, options):
        super().__init__()
        self.rows, self.seconds = embank.torch.Embedding(table), options.model_ms / 1000
        self.dense = nn.Parameter(torch.full((options.dense,), 0.1))

    def forward(self, ids):
        rows = self.rows(ids)
        time.sleep(self.seconds)
        return rows.sum(1) @ self.dense[:DIM]


def batches(rank, rows):
    """Under about Zipf(1)."""
    random = np.random.default_rng(rank)
    while True:
        yield torch.from_numpy((rows ** random.random((BATCH, FIELDS))).astype(np.int64) - 1)


T = {}
def timed(owner, name):
    inner = getattr(owner, name)
    def call(*a, **k):
        began = time.monotonic()
        try:
            return inner(*a, **k)
        finally:
            T[name] = T.get(name, 0) + time.monotonic() - began
    setattr(owner, name, call)
from embank.torch import _checkpoint as C, _cut, _per_rank
for it in "find_banks", "Cut", "_gather_dense_state", "_copy", "Saving":
    timed(C, it)
timed(_cut, "_await_updates"), timed(_cut.Cut, "ask_shards"), timed(embank.Client, "_transfers"), timed(C.Notes, "take"), timed(_per_rank, "gather_differences")


def run_rank(rank, options, address, folder, url):
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{folder / 'store'}", rank=rank, world_size=options.hosts)
    with embank.connect(address, cache=embank.CacheConfig(shared=False), timeout=300) as client:
        model = Model(table := client.table("ads"), options)
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam([model.dense], fused=True))
        parallel, state = nn.parallel.DistributedDataParallel(model), {"model": model, "optimizer": optimizer}
        loader = iter(embank.torch.prefetch(batches(rank, options.rows), {model.rows: lambda ids: ids}))

        def step():
            began = time.monotonic()
            optimizer.zero_grad()
            (parallel(ids := next(loader)) - ids[:, 0] % 2).square().mean().backward()
            optimizer.step()
            return time.monotonic() - began

        def is_done(saving):
            dist.broadcast(flag := torch.tensor(int(rank == 0 and saving.done())), 0)
            return flag.item()

        def digest():
            return hashlib.sha256(table.read(np.arange(min(options.rows, 200_000)))[0]).digest()

        before = [step() for _ in range(2 * CALM_STEPS)][CALM_STEPS:]
        for number in range(options.saves):
            began = time.monotonic()
            T.clear()
            saving = embank.torch.save(url, state, wait=False, drain=False)
            call, during = time.monotonic() - began, [step() for _ in range(STEPS_AFTER_A_SAVE + 1)]
            while not is_done(saving):
                during += [step() for _ in range(4)]
            took, after = time.monotonic() - began, [step() for _ in range(CALM_STEPS)]
            calm, before = statistics.mean(before + after), after
            stall = call + sum(during[:STEPS_AFTER_A_SAVE]) - STEPS_AFTER_A_SAVE * calm
            figures = {"step_ms": 1000 * calm, "call_ms": 1000 * call, "stall_steps": stall / calm}
            figures |= {"speed": calm / statistics.mean(during[STEPS_AFTER_A_SAVE:]), "upload_s": took}
            if rank == 0:
                print("D", {k: round(1000 * v) for k, v in T.items()})
                print("D first", [round(1000 * it) for it in during[:14]], "tenths", [round(1000 * it.mean()) for it in np.array_split(np.array(during), min(16, len(during)))], {k: round(v, 2) for k, v in figures.items()}, flush=True)
                case = {"rows": options.rows, "mature": int(options.mature), "drain": number % 2}
                save("saves", case | {key: round(it, 2) for key, it in figures.items()})
        return dist.barrier()
        saving, expected = embank.torch.save(url, state, wait=False, drain=False), digest()
        while step() and not is_done(saving):
            pass
        saving.result()
        assert digest() != expected
        embank.torch.resume(url, state, tables="roll back")
        assert digest() == expected, "the files lack the rows of the cut"
        dist.barrier()
