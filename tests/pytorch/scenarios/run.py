"""The model that the scripts train, and the steps that most of them share."""

from contextlib import nullcontext, suppress
from dataclasses import dataclass
from functools import cached_property, partial

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import embank
import embank.torch

ROWS, DIM, LR = 30, 4, 0.1
ALL_IDS = torch.arange(ROWS).view(-1, 3)
ROW_RULES = {
    "sgd": embank.Sgd(LR),
    "adagrad": embank.Adagrad(LR, eps=1e-4, initial_accumulator=0),
    "adam": embank.Adam(LR),
}
DENSE_RULES = {
    "sgd": partial(torch.optim.SGD, lr=LR),
    "adagrad": partial(torch.optim.Adagrad, lr=LR, eps=1e-4),
    "adam": partial(torch.optim.SparseAdam, lr=LR),
}
ORDERS = "one optimizer", "dense first", "rows first"


@dataclass(frozen=True)
class Place:
    """Where a script runs."""

    address: str
    prefix: str
    folder: str
    has_large_tables: bool
    shares_cache: bool = True
    device: str = "cpu"


class Model(nn.Module):
    def __init__(self, seed=0, sparse=False):
        super().__init__()
        torch.manual_seed(seed)
        self.users = nn.Embedding(ROWS, DIM, padding_idx=0, sparse=sparse)
        self.items = nn.EmbeddingBag(ROWS, DIM, sparse=sparse)
        self.top = nn.Linear(DIM, 1)

    def forward(self, ids, tables=2):
        hidden = self.users(ids[:, 0]) if tables else torch.ones(len(ids), DIM)
        return self.top((hidden + (self.items(ids[:, 1:]) if tables > 1 else 0)).tanh()).sum(1)


def only_tables(**options):
    model = Model(**options)
    model.top = nn.Identity()
    return model


def with_a_huge_table(run):
    model = Model()
    if run.is_converted:
        model.users = nn.Embedding(10**12, DIM, device="meta")
    else:
        model.users = nn.Embedding.from_pretrained(torch.zeros(ROWS, DIM), freeze=False)
    return model


class Run:
    """A model with its data and optimizers. Unless it `is_converted`, it is plain PyTorch."""

    tolerance = 2e-5
    timeout = 30
    are_tables_apart = False

    def __init__(self, place, is_converted):
        self.place, self.is_converted = place, is_converted
        self.rank = dist.get_rank() if dist.is_initialized() else 0
        self.folder = f"{place.folder}/{'converted' if is_converted else 'plain'}"
        self.data = torch.Generator().manual_seed(self.rank)
        self.rule, self.optimizers, self.sparse = "sgd", [], None

    @cached_property
    def client(self):
        cache = None if self.place.shares_cache else embank.CacheConfig(shared=False)
        return embank.connect(self.place.address, timeout=self.timeout, cache=cache)

    def convert(self, model, prefix=""):
        if self.is_converted:
            embank.torch.convert(
                model,
                self.client,
                optimizer=ROW_RULES[self.rule],
                init=embank.Zeros(),
                staleness=embank.Staleness(slack=0),
                prefix=self.place.prefix + prefix,
                if_exists="replace",
                **({"small_table_bytes": 0} if self.place.has_large_tables else {}),
            )
        return model

    def revert(self):
        return embank.torch.revert(self.model) if self.is_converted else self.model

    def start(self, dense=None, order="one optimizer", rule="sgd", wrap=None, model=None, **options):
        """Converts a model, wraps it, and makes its optimizers unless `order` is None."""
        self.rule = rule
        model = Model() if model is None else model
        self.model = self.convert(model if self.place.device == "cpu" else model.to(self.place.device))
        self.all_is_well()
        self.call = wrap(self.model) if wrap else self.model
        if order:
            self.optimize(dense, order, **options)
        return self

    def optimize(self, dense=None, order="one optimizer", **options):
        """`dense` makes an optimizer from all the parameters, of which the tables are the first two."""
        self.dense = (dense or DENSE_RULES[self.rule])(list(self.model.parameters()))
        self.optimizers = [self.dense]
        if self.is_converted and order == "one optimizer":
            self.sparse = embank.torch.Optimizer(self.model, dense=self.dense, **options)
            self.optimizers = [self.sparse]
        elif self.is_converted:
            self.sparse = embank.torch.Optimizer(self.model, **options)
            self.optimizers.insert(1 if order == "dense first" else 0, self.sparse)

    def without_tables(self, parameters):
        """What `dense_parameters` gives. In the plain model the tables are dense weights too."""
        self.are_tables_apart = self.is_converted
        return parameters[2:] if self.is_converted else parameters

    def loss(self, **options):
        ids, targets = torch.randint(ROWS, (8, 3), generator=self.data), torch.randn(8, generator=self.data)
        return (self.call(ids.to(self.place.device), **options).float().cpu() - targets).square().mean()

    def step(self):
        for optimizer in self.optimizers:
            optimizer.step()

    def train(self, between=None, steps=3, **options):
        """Calls `between(run)` after each backward pass, and returns its results."""
        results = []
        for _ in range(steps):
            self.dense.zero_grad()
            if self.are_tables_apart:
                self.sparse.zero_grad()
            self.loss(**options).backward()
            results.append(between and between(self))
            self.step()
        return [it for it in results if it is not None]

    def gradients(self):
        return [it.grad for it in self.model.parameters() if it.grad is not None]

    def all_is_well(self):
        """An error from here on has done no harm if it leaves the weights as they are now."""
        self.sound_weights = self.weights()

    def weights(self, after_error=False):
        """All of them in one vector. Rows come from another client, so the layer under test has no say."""
        if hasattr(self.model, "reshard"):
            self.model.reshard()
        found = list(self.model.top.parameters())
        if self.is_converted:
            with suppress(Exception) if after_error else nullcontext():
                self.sparse.drain() if self.sparse else self.client.flush()
            with embank.connect(self.place.address) as reader:
                tables = [reader.table(self.place.prefix + it) for it in ("users", "items")]
                found += [torch.from_numpy(it.read(range(ROWS))[0]) for it in tables]
            if dist.is_initialized():
                dist.barrier()
        else:
            found += [self.model.users.weight, self.model.items.weight]
        return torch.cat([whole(it).detach().float().cpu().flatten() for it in found])


def whole(tensor):
    return tensor.full_tensor() if hasattr(tensor, "full_tensor") else tensor


def fsdp(module, **options):
    fully_shard(module, mesh=init_device_mesh("cpu", (dist.get_world_size(),)), **options)
    return module
