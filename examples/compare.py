"""What does embank cost in model quality? Compares train.py with plain PyTorch in one process.

For each seed, the same model starts from the same values and sees the same samples twice: on a
replicated cluster with several workers under DDP, and with an `nn.Embedding` on the joint batch.
It fails if embank's mean held-out log loss is over 0.1% higher. Other arguments go to train.py.
"""

import argparse
import statistics
import sys
from collections.abc import Sequence

import launch
import numpy as np
import torch
import train
from clicks import Clicks
from models import Bags
from scores import Scores, evaluate
from torch import nn

import embank

TOLERANCE = 0.001


def plain_pytorch(options: argparse.Namespace, workers: int) -> Scores:
    ranks = [train.training_data(options, rank, workers) for rank in range(workers)]
    steps = [Clicks(*map(torch.cat, zip(*step, strict=True))) for step in zip(*ranks, strict=True)]
    heldout = list(train.heldout_data(options))

    # nn.Embedding needs ids from 0, and a table that nobody has trained has the first values.
    vocabulary = embank.Batch(np.concatenate([batch.ids for batch in steps + heldout]))
    indices = torch.from_numpy(vocabulary.inverse).split([len(batch.ids) for batch in steps + heldout])
    batches = [batch._replace(ids=ids) for batch, ids in zip(steps + heldout, indices, strict=True)]
    with embank.local() as client:
        weight, _ = train.open_table(client, options).read(vocabulary)
    kind = nn.EmbeddingBag if train.has_bags(options) else nn.Embedding
    embedding = kind.from_pretrained(torch.from_numpy(weight), freeze=False, sparse=True)

    model = train.make_model(options, Bags(embedding) if train.has_bags(options) else embedding)
    towers = [parameter for parameter in model.parameters() if parameter is not embedding.weight]
    dense = torch.optim.Adam(towers, lr=options.dense_lr)
    squares = torch.zeros(len(weight))
    for batch in batches[: len(steps)]:
        loss = train.loss_of(model, batch, torch.device("cpu"))
        model.zero_grad()
        loss.backward()
        dense.step()
        rowwise_adagrad(embedding.weight, squares, options.lr)
    return evaluate(model, batches[len(steps) :], torch.device("cpu"))


@torch.no_grad()
def rowwise_adagrad(weight: torch.Tensor, squares: torch.Tensor, lr: float) -> None:
    assert weight.grad is not None
    rows, indices = weight.grad._indices()[0].unique(return_inverse=True)
    gradient = torch.zeros(len(rows), weight.shape[1]).index_add_(0, indices, weight.grad._values())
    squares[rows] += gradient.square().mean(1)
    weight[rows] -= lr * gradient / (squares[rows].sqrt() + 1e-10).unsqueeze(1)


def compare(workers: int, arguments: Sequence[str]) -> float:
    """Prints one line, and returns the relative rise in log loss."""
    with launch.cluster(servers=4, shards=8) as address, launch.Job(workers, [address, *arguments]) as job:
        report = job.report()
    options = train.parse([address, *arguments])
    plain = plain_pytorch(options, workers)
    rise = float(report["log_loss"] / plain.log_loss - 1)
    moved = launch.total(report, "rows_pulled") + launch.total(report, "rows_pushed")
    saving = 2 * launch.total(report, "distinct_rows") / moved
    print(
        f"seed {options.seed}: log loss {report['log_loss']:.5f} against {plain.log_loss:.5f} ({rise:+.3%}), "
        f"AUC {report['auc']:.4f} against {plain.auc:.4f}; the cache moved {saving:.1f} times fewer rows",
        flush=True,
    )
    return rise


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    options, rest = parser.parse_known_args()
    rise = statistics.mean(
        compare(options.workers, [*rest, "--seed", str(seed), "--device", "cpu"]) for seed in options.seeds
    )
    print(f"mean: {rise:+.3%}, where at most {TOLERANCE:+.1%} passes")
    sys.exit(0 if rise <= TOLERANCE else 1)


if __name__ == "__main__":
    main()
