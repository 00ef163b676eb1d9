"""Trains a plain PyTorch model on real data, before and after converting it, and compares the two.

    python examples/movielens.py ml-1m

The folder is MovieLens-1M, from https://grouplens.org/datasets/movielens/1m/. The model is a matrix
factorisation that predicts whether a user gives a film four stars or more.
"""

import argparse
import copy
import re
import sys
from pathlib import Path

import torch
from torch import Tensor, nn

import embank
import embank.torch

DIM, BATCH, LR = 16, 1024, 0.05
RATING = re.compile(r"(\d{1,8})::(\d{1,8})::([0-5](?:\.[05])?)::\d+")


class Factorisation(nn.Module):
    def __init__(self, users: int, films: int) -> None:
        super().__init__()
        self.users, self.films = nn.Embedding(users, DIM), nn.Embedding(films, DIM)
        self.user_bias, self.film_bias = nn.Embedding(users, 1), nn.Embedding(films, 1)
        self.bias = nn.Parameter(torch.zeros(1))
        for table in self.children():
            nn.init.normal_(table.weight, std=0.05)

    def forward(self, ids: Tensor) -> Tensor:
        user, film = ids[:, 0], ids[:, 1]
        biases = (self.user_bias(user) + self.film_bias(film)).squeeze(1)
        return (self.users(user) * self.films(film)).sum(1) + biases + self.bias


def read(file: Path) -> tuple[Tensor, Tensor]:
    """Each rating's user and film, and its label, in a random order."""
    rows = []
    for number, line in enumerate(file.read_text(encoding="utf-8-sig").splitlines(), 1):
        if match := RATING.fullmatch(line.strip()):
            rows.append((int(match[1]), int(match[2]), float(match[3]) >= 4))
        elif line.strip():
            raise ValueError(f"line {number} must be user::film::stars::time, not {line[:60]!r}")
    if len(rows) < 2:
        raise ValueError(f"it has {len(rows)} ratings, too few to train on some and test on others")
    ratings = torch.tensor(rows)[torch.randperm(len(rows))]
    return ratings[:, :2], ratings[:, 2].float()


def train(model: nn.Module, optimizer: torch.optim.Optimizer, loader, epochs: int) -> None:
    for _ in range(epochs):
        for ids, labels in loader:
            optimizer.zero_grad()
            nn.functional.binary_cross_entropy_with_logits(model(ids), labels).backward()
            optimizer.step()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="the folder that holds ratings.dat")
    parser.add_argument("--epochs", type=int, default=2)
    options = parser.parse_args()
    file = options.folder / "ratings.dat"
    torch.manual_seed(0)
    try:
        ids, labels = read(file)
    except (OSError, ValueError) as error:
        sys.exit(f"error: {file}: {error}")
    split = len(ids) * 9 // 10
    loader = list(zip(ids[:split].split(BATCH), labels[:split].split(BATCH), strict=True))

    @torch.no_grad()
    def report(name: str, model: nn.Module) -> None:
        loss = nn.functional.binary_cross_entropy_with_logits(model(ids[split:]), labels[split:])
        print(f"{name:10} held-out log loss {loss:.5f}")

    plain = Factorisation(*(ids.max(0).values + 1).tolist())
    model = copy.deepcopy(plain)
    train(plain, torch.optim.Adagrad(plain.parameters(), LR), loader, options.epochs)
    report("PyTorch", plain)

    with embank.local() as client:
        model = embank.torch.convert(model, client, optimizer=embank.Adagrad(LR))
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adagrad(model.parameters(), LR))
        train(model, optimizer, embank.torch.prefetch(loader, model), options.epochs)
        optimizer.drain()
        report("embank", model)


if __name__ == "__main__":
    main()
