"""How much longer is a step of a converted model than the original's? It is DLRM, with a bag for each field.

The original keeps its tables in the memory of `--device`. Both train on the same batches under SGD, in
alternating rounds, and both losses are printed, since a time means nothing without them.
"""

import argparse
import copy
import statistics
import time
from functools import reduce
from itertools import pairwise

import numpy as np
import torch
from torch import Tensor, nn

import embank
import embank.torch

FIELDS, NUMBERS, ROUNDS, LR = 26, 13, 7, 0.1


def mlp(*widths: int) -> nn.Sequential:
    return nn.Sequential(*[it for a, b in pairwise(widths) for it in (nn.Linear(a, b), nn.ReLU())][:-1])


class Dlrm(nn.Module):
    """At 16 floats it has the towers of Meta's Kaggle run, and otherwise MLPerf's."""

    def __init__(self, rows: list[int], dim: int) -> None:
        super().__init__()
        self.bags = nn.ModuleList(nn.EmbeddingBag(count, dim, mode="sum", sparse=True) for count in rows)
        for bag in self.bags:
            nn.init.normal_(bag.weight, std=0.05)
        first, second = torch.triu_indices(FIELDS + 1, FIELDS + 1, offset=1)
        self.register_buffer("pairs", first * (FIELDS + 1) + second)
        bottom, top = ((512, 256, 64), (512, 256)) if dim == 16 else ((512, 256), (1024, 1024, 512, 256))
        self.bottom, self.top = mlp(NUMBERS, *bottom, dim), mlp(dim + len(first), *top, 1)

    def forward(self, numbers: Tensor, ids: Tensor) -> Tensor:
        bottom = self.bottom(numbers)
        pooled = [bag(its) for bag, its in zip(self.bags, ids, strict=True)]
        # Further tables are added into the same fields, so that the dense part stays as it is.
        vectors = torch.stack([bottom, *(reduce(torch.add, pooled[i::FIELDS]) for i in range(FIELDS))], dim=1)
        dots = torch.bmm(vectors, vectors.transpose(1, 2)).flatten(1).index_select(1, self.pairs)
        return self.top(torch.cat([bottom, dots], dim=1)).squeeze(1)


def draw(rows: list[int], batch: int, random: np.random.Generator) -> tuple[Tensor, Tensor, Tensor]:
    ids = torch.from_numpy(np.stack([(random.zipf(1.1, batch) - 1) % count for count in rows]))
    numbers = torch.from_numpy(random.random((batch, NUMBERS), np.float32))
    return numbers, ids.unsqueeze(2), (numbers[:, 0] + (ids[0] % 2) > 1.2).float()


def train(model: nn.Module, optimizer, batches, device: torch.device, move_ids: bool) -> tuple[float, float]:
    """Returns the seconds for each step, and the last loss."""
    began = time.perf_counter()
    for numbers, ids, labels in batches:
        logits = model(
            numbers.to(device, non_blocking=True), ids.to(device, non_blocking=True) if move_ids else ids
        )
        loss = nn.functional.binary_cross_entropy_with_logits(logits, labels.to(device, non_blocking=True))
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    last = loss.item()
    return (time.perf_counter() - began) / len(batches), last


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batch", type=int, default=2048)
    parser.add_argument("--tables", type=int, default=FIELDS, help=f"at least {FIELDS}")
    parser.add_argument("--dim", type=int, default=16)
    parser.add_argument("--steps", type=int, default=30, help="in each round")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    parser.add_argument("--prefetch", type=int, default=0)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    torch.manual_seed(0)
    device, random = torch.device(options.device), np.random.default_rng(0)
    rows = np.geomspace(4, 500_000 * FIELDS // options.tables, options.tables).astype(int).tolist()
    plain = Dlrm(rows, options.dim).to(device)
    with embank.local() as client:
        model = embank.torch.convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(LR))
        theirs = torch.optim.SGD(plain.parameters(), LR)
        ours = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.parameters(), LR))
        batches, results = [], []
        loader = embank.torch.prefetch(batches, model, depth=options.prefetch)
        for _ in range(1 + ROUNDS):
            batches[:] = [draw(rows, options.batch, random) for _ in range(options.steps)]
            results.append(
                (train(plain, theirs, batches, device, True), train(model, ours, loader, device, False))
            )
    for name, runs in zip(("original", "converted"), zip(*results[1:], strict=True), strict=True):
        times = [1e3 * seconds for seconds, _ in runs]
        span = f"{min(times):.2f} to {max(times):.2f}"
        print(f"{name:10} {statistics.median(times):7.2f} ms ({span}), loss {runs[-1][1]:.6f}")
    print(f"ratio      {statistics.median(b[0] / a[0] for a, b in results[1:]):7.2f}")


if __name__ == "__main__":
    main()
