"""What embank adds to a step on a GPU, beside tables in the GPU's memory."""

import gc
import statistics
import time
from contextlib import ExitStack
from itertools import accumulate, pairwise

import torch
from one_process import skewed
from runner import Options, print_table, save, spread
from torch import nn

import embank
import embank.torch

# The sizes of Criteo's fields, and bags like those of MLPerf's DLRM-DCNv2.
ROWS = [1460, 583, 10131227, 2202608, 305, 24, 12517, 633, 3, 93145, 5683, 8351593, 3194, 27, 14992]
ROWS += [5461306, 10, 5652, 2173, 4, 7046547, 18, 15, 286181, 105, 142572]
BAGS = [3, 2, 1, 2, 6, 1, 1, 1, 1, 7, 3, 8, 1, 6, 9, 5, 1, 1, 1, 12, 100, 27, 10, 3, 1, 1]
# Each job's model, ids in a bag, floats in a row, and batch.
JOBS = {
    "43-ms": ("slow", [1] * 26, 64, 512),
    "dlrm-2048": ("dlrm", [1] * 26, 64, 2048),
    "dlrm-8192": ("dlrm", [1] * 26, 64, 8192),
    "dcn-2048": ("dcn", BAGS, 128, 2048),
}
CONTENDERS = "free rows", "in GPU memory", "converted", "collection", "ids on the GPU"
SLOW_MODEL_S, LR, ROUNDS = 0.043, 0.05, 3


def gpu():
    """A step's milliseconds in one process, with 26 tables under SGD and the dense layers in bfloat16.

    43-ms       DLRM at batch 512, with as many more layers as make its step take 43 ms
    dlrm-N      DLRM at batch N: 26 ids a sample, of 64 floats
    dcn-N       DCNv2 at batch N: 214 ids a sample, of 128 floats

    `in GPU memory` has PyTorch's sparse tables, which `converted` moves to a local cluster. `ids on the GPU`
    is `converted` with its batches there. A run fails unless the losses of all that train agree.
    """
    parser = Options(gpu)
    parser.add("--device", "cuda")
    parser.add("--contenders", list(CONTENDERS), choices=CONTENDERS)
    parser.add("--steps", 25, "in each round")
    parser.add("--most-rows", 2_000_000, "in a table")
    parser.add("--graphs", False, "capture the dense layers in a CUDA graph")
    options, rows = parser.parse(JOBS), []
    torch.set_num_threads(4)
    for name in options.names:
        results = compare(*JOBS[name], options)
        for contender, (times, loss) in results.items():
            figures = {"ms": statistics.median(times), "loss": loss}
            save("gpu", {"job": name, "graphs": options.graphs, "contender": contender, **figures})
        rows.append({"Job": name} | {it: spread(times, "{:.2f}") for it, (times, _) in results.items()})
        losses = [loss for it, (_, loss) in results.items() if it != "free rows"]
        assert max(losses) / min(losses) < 1.005, f"the losses differ: {losses}"
    print_table(rows)


def compare(kind, bags, dim, batch, options):
    """Each contender's milliseconds in alternating rounds, and its last mean loss."""
    device, sizes = torch.device(options.device), [min(it, options.most_rows) for it in ROWS]
    depth = layers_for(SLOW_MODEL_S, dim, batch, device) if kind == "slow" else 0
    with ExitStack() as stack:
        runs, results = {}, {it: ([], None) for it in options.contenders}
        for contender in options.contenders:
            client = None if contender in CONTENDERS[:2] else stack.enter_context(embank.local())
            towers = Towers(kind, dim, depth).to(device)
            runs[contender] = Run(contender, client, towers, sizes, bags, batch, options.graphs)
        for number in range(1 + ROUNDS):
            torch.manual_seed(number)
            batches = [draw(sizes, bags, batch, device) for _ in range(options.steps)]
            for contender, run in runs.items():
                ms, loss = run.train(batches)
                results[contender] = results[contender][0] + [ms] * (number > 0), loss
    return results


def draw(sizes, bags, batch, device):
    """The ids stay on the CPU, in pinned memory."""
    ids = torch.cat([skewed(rows, batch, bag) for rows, bag in zip(sizes, bags, strict=True)], dim=1)
    numbers = torch.randn(batch, 16)
    labels = torch.bernoulli((numbers[:, 0] + (ids[:, 0] % 2) - 1.5).sigmoid())
    return numbers.to(device), ids.pin_memory() if device.type == "cuda" else ids, labels.to(device)


class Run:
    def __init__(self, contender, client, towers, sizes, bags, batch, has_graphs):
        self.contender, self.device = contender, towers.device
        self.model = Model(contender, client, towers, sizes, bags, batch)
        self.optimizer = torch.optim.SGD(self.model.parameters(), LR)
        if client:
            self.optimizer = embank.torch.Optimizer(self.model, dense=self.optimizer)
        if has_graphs:
            torch.cuda.make_graphed_callables(towers, towers.sample(batch))

    def train(self, batches):
        if self.contender == "ids on the GPU":
            batches = [(numbers, ids.to(self.device), labels) for numbers, ids, labels in batches]
        is_ours, losses = self.contender in CONTENDERS[2:], []
        gc.collect()
        began = now(self.device)
        for numbers, ids, labels in self.model.prefetch(batches) if is_ours else batches:
            self.optimizer.zero_grad()
            loss = nn.functional.binary_cross_entropy_with_logits(self.model(numbers, ids), labels)
            loss.backward()
            self.optimizer.step()
            losses.append(loss.detach())
        return 1e3 * (now(self.device) - began) / len(batches), torch.stack(losses).mean().item()


def now(device):
    if device.type == "cuda":
        torch.cuda.synchronize()
    return time.perf_counter()


class Model(nn.Module):
    """All rows start at zero, so that every contender has the same."""

    def __init__(self, contender, client, towers, sizes, bags, batch):
        super().__init__()
        self.contender, self.towers, dim, device = contender, towers, towers.dim, towers.device
        self.columns = [slice(*it) for it in pairwise(accumulate(bags, initial=0))]
        rule = {"optimizer": embank.Sgd(LR), "init": embank.Zeros()}
        if contender == "free rows":
            self.free = torch.zeros(batch, len(sizes), dim, device=device)
        elif contender == "collection":
            tables = {f"f{it}": client.table(f"f{it}", dim, **rule) for it in range(len(sizes))}
            self.rows = embank.torch.EmbeddingBagCollection(tables, device=device)
        else:
            options = {"mode": "sum", "sparse": True, "device": "meta" if client else device}
            self.rows = nn.ModuleList(nn.EmbeddingBag(it, dim, **options) for it in sizes)
            if client:
                embank.torch.convert(self, client, **rule)
            else:
                self.rows.apply(lambda it: it is self.rows or nn.init.zeros_(it.weight))

    def prefetch(self, batches):
        inputs = {self.rows: lambda it: self.features(it[1])} if self.contender == "collection" else self
        return embank.torch.prefetch(batches, inputs)

    def features(self, ids):
        return {f"f{number}": ids[:, it] for number, it in enumerate(self.columns)}

    def forward(self, numbers, ids):
        if self.contender == "free rows":
            pooled = self.free.detach().requires_grad_()
        elif self.contender == "collection":
            pooled = self.rows(self.features(ids)).values().view(len(ids), -1, self.towers.dim)
        else:
            ids = ids.to(numbers.device, non_blocking=True) if self.contender == "in GPU memory" else ids
            pooled = torch.stack(
                [bag(ids[:, it]) for bag, it in zip(self.rows, self.columns, strict=True)], 1
            )
        return self.towers(numbers, pooled)


class Towers(nn.Module):
    """All of the model but its tables. One wide layer is applied `depth` more times, to many copies."""

    def __init__(self, kind, dim, depth):
        super().__init__()
        torch.manual_seed(0)
        self.dim, self.depth, self.bottom = dim, depth, layers(16, 512, 256, dim)
        width = 27 * dim if kind == "dcn" else 27 * 27 + dim
        low_rank = (nn.Sequential(nn.Linear(width, 512, bias=False), nn.Linear(512, width)) for _ in range(3))
        self.cross = nn.ModuleList(low_rank if kind == "dcn" else ())
        self.top, self.last = layers(width, 1024, 1024, 512, 256), nn.Linear(256, 1)
        self.wide = layers(256, 4096, 4096, 256) if depth else None

    @property
    def device(self):
        return self.last.weight.device

    def sample(self, batch):
        pooled = torch.zeros(batch, 26, self.dim, device=self.device, requires_grad=True)
        return torch.zeros(batch, 16, device=self.device), pooled

    def forward(self, numbers, pooled):
        with torch.autocast(
            self.device.type, torch.bfloat16, self.device.type == "cuda", cache_enabled=False
        ):
            bottom = self.bottom(numbers)
            vectors = torch.cat([bottom.unsqueeze(1), pooled.to(bottom.dtype)], 1)
            mixed = first = vectors.flatten(1)
            for layer in self.cross:
                mixed = torch.addcmul(mixed, first, layer(mixed))
            if not self.cross:
                mixed = torch.cat([bottom, (vectors @ vectors.transpose(1, 2)).flatten(1)], 1)
            hidden = self.top(mixed)
            for _ in range(self.depth):
                hidden = hidden + 0.01 * self.wide(hidden.expand(32, -1, -1)).mean(0)
            return self.last(hidden).squeeze(1).float()


def layers(*widths):
    return nn.Sequential(*(it for pair in pairwise(widths) for it in (nn.Linear(*pair), nn.ReLU())))


def layers_for(seconds, dim, batch, device):
    """The `depth` at which the towers' two passes take about so long."""
    if device.type != "cuda":
        return 0
    towers, times = Towers("slow", dim, 8).to(device), []
    for _ in range(8):
        began = now(device)
        towers(*towers.sample(batch)).sum().backward()
        times.append(now(device) - began)
    return max(1, round(towers.depth * seconds / statistics.median(times)))
