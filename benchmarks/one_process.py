"""What embank costs a PyTorch model in one process: on the trainer's thread, and against PyTorch's tables."""

import copy
import gc
import statistics
import time

import numpy as np
import torch
from many_tables import Jagged
from runner import Options, print_table, save, spread
from torch import nn

import embank
import embank.torch

ROUNDS = 5


def thread():
    """The CPU of the trainer's own thread in a step, native calls included. The model is one linear layer.

    modules-26      26 converted modules
    collection-400  A collection of 400 tables, given a dictionary
    jagged-400      The same, given all ids in one tensor, as TorchRec's loaders do

    `Alone` is the same step with rows that cost nothing, which for modules includes calling them.
    """
    jobs = {"modules-26": 26, "collection-400": 400, "jagged-400": 400}
    parser = Options(thread)
    parser.add("--batch", [16, 512])
    parser.add("--prefetch", [0, 2])
    parser.add("--dim", 8)
    options, rows = parser.parse(jobs), []
    torch.set_num_threads(1)
    for name in options.names:
        with embank.local() as client:
            model = Linear(make_layer(name, jobs[name], options.dim, client), options.dim)
            optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.parameters(), 1e-6))
            for batch in options.batch:
                batches = [make_batch(name, skewed(6 * batch, jobs[name], batch)) for _ in range(30)]
                alone = Linear(make_free_layer(name, jobs[name], batch, options.dim), options.dim)
                row = {"Job": name, "Batch": batch}
                row["Alone, ms"] = thread_ms(alone, torch.optim.SGD(alone.parameters(), 1e-6), batches)
                for depth in options.prefetch:
                    loader = embank.torch.prefetch(batches, model, depth=depth) if depth else batches
                    row[f"Prefetch {depth}"] = ms = thread_ms(model, optimizer, loader)
                    save(
                        "thread",
                        {
                            "job": name,
                            "batch": batch,
                            "prefetch": depth,
                            "ms": ms,
                            "alone_ms": row["Alone, ms"],
                        },
                    )
                rows.append(row)
    print_table(rows)


def skewed(rows, *shape):
    """Ids below `rows` that follow Zipf's law."""
    return (rows ** torch.rand(shape, dtype=torch.float64)).long().clamp(max=rows - 1)


class Linear(nn.Module):
    def __init__(self, layer, dim):
        super().__init__()
        self.layer, self.top = layer, nn.Linear(dim, 1)

    def forward(self, batch):
        if isinstance(self.layer, nn.ModuleList):
            vectors = torch.stack([it(ids) for it, ids in zip(self.layer, batch.unbind(), strict=True)])
        else:
            vectors = self.layer(batch)
        vectors = vectors if isinstance(vectors, torch.Tensor) else vectors.values()
        return self.top(vectors.reshape(-1, self.top.in_features)).sum()


class Free(nn.Module):
    def __init__(self, *shape):
        super().__init__()
        self.rows = torch.ones(shape)

    def forward(self, _batch):
        return self.rows


def make_layer(name, count, dim, client):
    if name.startswith("modules"):
        modules = nn.ModuleList(nn.Embedding(1 << 20, dim, device="meta") for _ in range(count))
        return embank.torch.convert(modules, client, optimizer=embank.Sgd(1e-6), if_exists="keep")
    tables = [client.table(f"t{it}", dim, optimizer=embank.Sgd(1e-6)) for it in range(count)]
    return embank.torch.EmbeddingBagCollection({it.name: it for it in tables})


def make_free_layer(name, count, batch, dim):
    is_modules = name.startswith("modules")
    return nn.ModuleList(Free(batch, dim) for _ in range(count)) if is_modules else Free(batch, count * dim)


def make_batch(name, ids):
    names = [f"t{it}" for it in range(len(ids))]
    if name.startswith("jagged"):
        return Jagged(names, ids.flatten(), torch.ones(ids.numel(), dtype=torch.int64))
    return ids if name.startswith("modules") else dict(zip(names, ids.clone().unbind(), strict=True))


def thread_ms(model, optimizer, loader):
    """The median of several passes, after one that warms up."""
    passes = []
    for _ in range(4):
        gc.collect()
        began = time.thread_time()
        for batch in loader:
            optimizer.zero_grad()
            model(batch).backward()
            optimizer.step()
        passes.append(1e3 * (time.thread_time() - began) / len(loader))
    return round(statistics.median(passes[1:]), 2)


class Attention(nn.Module):
    """A candidate item attends to a padded history of items, from the same table."""

    batches_per_step = 1

    def __init__(self):
        super().__init__()
        self.items = nn.Embedding(200_000, 32, padding_idx=0, sparse=True)
        self.users = nn.Embedding(100_000, 32, sparse=True)
        self.keys, self.top = nn.Linear(32, 32), tower(96)

    def draw(self, samples):
        is_real = torch.arange(50) < torch.randint(1, 51, (samples, 1))
        return skewed(100_000, samples), skewed(200_000, samples), skewed(200_000, samples, 50) * is_real

    def forward(self, users, items, history):
        item, seen = self.items(items), self.items(history)
        scores = (self.keys(seen) @ item.unsqueeze(2)).masked_fill((history == 0).unsqueeze(2), -1e9)
        return self.top(torch.cat([self.users(users), item, (scores.softmax(1) * seen).sum(1)], dim=1))


class Ragged(nn.Module):
    """100 tables of four widths, with bags of up to six ids."""

    batches_per_step = 1

    def __init__(self):
        super().__init__()
        sizes = np.geomspace(10, 100_000, 100).astype(int).tolist()
        bags = (nn.EmbeddingBag(it, 4 << at % 4, mode="sum", sparse=True) for at, it in enumerate(sizes))
        self.bags, self.sizes = nn.ModuleList(bags), sizes
        self.top = tower(sum(it.embedding_dim for it in self.bags))

    def draw(self, samples):
        lengths = torch.randint(7, (len(self.sizes), samples))
        return [
            (skewed(it, int(its.sum())), its.cumsum(0) - its)
            for it, its in zip(self.sizes, lengths, strict=True)
        ]

    def forward(self, *features):
        return self.top(torch.cat([bag(*its) for bag, its in zip(self.bags, features, strict=True)], dim=1))


class WidthOne(nn.Module):
    """Logistic regression: 39 fields in one table of one float."""

    batches_per_step = 1

    def __init__(self):
        super().__init__()
        self.weights, self.bias = nn.Embedding(39 * 50_000, 1, sparse=True), nn.Parameter(torch.zeros(1))

    def draw(self, samples):
        return (skewed(50_000, 4 * samples, 39) + 50_000 * torch.arange(39),)

    def forward(self, ids):
        return self.weights(ids).sum(1) + self.bias


class Accumulated(nn.Module):
    """Twelve fields under a tower, whose gradients are added up over four small batches."""

    batches_per_step = 4

    def __init__(self):
        super().__init__()
        self.fields = nn.ModuleList(nn.Embedding(50_000, 16, sparse=True) for _ in range(12))
        self.top = tower(12 * 16)

    def draw(self, samples):
        return (skewed(50_000, samples // 4, 12),)

    def forward(self, ids):
        return self.top(torch.cat([field(ids[:, at]) for at, field in enumerate(self.fields)], dim=1))


def tower(inputs):
    return nn.Sequential(nn.Linear(inputs, 256), nn.ReLU(), nn.Linear(256, 64), nn.ReLU(), nn.Linear(64, 1))


ORDINARY = {"attention": Attention, "ragged": Ragged, "width-1": WidthOne, "accumulated": Accumulated}
RULES = {"sgd": (torch.optim.SGD, embank.Sgd), "adagrad": (torch.optim.Adagrad, embank.Adagrad)}


def ordinary():
    """A converted model's step over the original's, which has PyTorch's sparse tables. None is like DLRM.

    Both train on the same batches in alternating rounds. A run fails unless their losses agree.
    """
    parser = Options(ordinary)
    parser.add("--rules", list(RULES), choices=RULES)
    for name, default in {"--batch": 512, "--steps": 40, "--threads": 4, "--prefetch": 2}.items():
        parser.add(name, default)
    options, rows = parser.parse(ORDINARY), []
    torch.set_num_threads(options.threads)
    for name in options.names:
        for rule in options.rules:
            theirs, ours = against_plain(ORDINARY[name], *RULES[rule], options)
            ratios = [it / other for it, other in zip(ours, theirs, strict=True)]
            plain_ms, ms, ratio = map(statistics.median, (theirs, ours, ratios))
            save("ordinary", {"model": name, "rule": rule, "plain_ms": plain_ms, "ms": ms, "ratio": ratio})
            times = {"Original, ms": f"{plain_ms:.2f}", "Converted": f"{ms:.2f}"}
            rows.append({"Model": name, "Rule": rule, **times, "Ratio": spread(ratios, "{:.2f}")})
    print_table(rows)


def against_plain(kind, torch_rule, rule, options, lr=0.01):
    """The milliseconds of a step in each round: the original's, and the converted model's."""
    torch.manual_seed(0)
    plain, batches, results = kind(), [], []
    for module in plain.modules():
        if isinstance(module, nn.Embedding | nn.EmbeddingBag):
            module.weight.data *= 0.05
    # With no first sum, Adagrad would turn the rounding of a gradient near zero into a whole step.
    first_sum = rule is embank.Adagrad
    settings = {"lr": lr} | ({"initial_accumulator_value": 1e-3} if first_sum else {})
    rows_rule = rule(lr, initial_accumulator=1e-3) if first_sum else rule(lr)
    with embank.local() as client:
        model = embank.torch.convert(copy.deepcopy(plain), client, optimizer=rows_rule)
        theirs = torch_rule(plain.parameters(), **settings)
        ours = embank.torch.Optimizer(model, dense=torch_rule(model.parameters(), **settings))
        loader = embank.torch.prefetch(
            batches, model, depth=options.prefetch, batches_per_step=kind.batches_per_step
        )
        for _ in range(1 + ROUNDS):
            batches[:] = [
                labelled(plain, options.batch) for _ in range(options.steps * kind.batches_per_step)
            ]
            results.append([train(plain, theirs, batches), train(model, ours, loader)])
            (_, expected), (_, loss) = results[-1]
            assert abs(loss / expected - 1) < 5e-4, f"the loss is {loss}, and the original's {expected}"
    return [[1e3 * seconds / options.steps for seconds, _ in it] for it in zip(*results[1:], strict=True)]


def labelled(model, samples):
    """A batch, and labels that follow the model's own logits, so that its rows have something to learn."""
    batch = model.draw(samples)
    with torch.no_grad():
        logits = model(*batch).squeeze(1)
    return batch, torch.bernoulli(((logits - logits.mean()) / logits.std() - 1).sigmoid())


def train(model, optimizer, loader):
    """Returns the seconds, and the mean loss."""
    gc.collect()
    total, began = 0.0, time.perf_counter()
    for number, (batch, labels) in enumerate(loader, 1):
        logits = model(*batch).squeeze(1)
        loss = nn.functional.binary_cross_entropy_with_logits(logits, labels)
        loss.backward()
        total += loss.item()
        if number % model.batches_per_step == 0:
            optimizer.step()
            optimizer.zero_grad()
    return time.perf_counter() - began, total / len(loader)
