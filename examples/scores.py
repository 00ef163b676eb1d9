"""How good a click model is on data that it has not seen."""

from collections.abc import Iterable
from typing import NamedTuple

import torch
from clicks import Clicks
from torch import Tensor, nn


class Scores(NamedTuple):
    log_loss: float
    auc: float


@torch.no_grad()
def evaluate(model: nn.Module, heldout: Iterable[Clicks], device: torch.device) -> Scores:
    model.eval()
    pairs = [(model(it.numbers.to(device), it.ids).cpu(), it.labels) for it in heldout]
    model.train()
    logits, labels = (torch.cat(column).double() for column in zip(*pairs, strict=True))
    log_loss = nn.functional.binary_cross_entropy_with_logits(logits, labels)
    return Scores(log_loss.item(), auc(logits, labels))


def auc(logits: Tensor, labels: Tensor) -> float:
    """The chance that a click outscores a non-click, with ties counted as half."""
    clicks, others = logits[labels == 1], logits[labels == 0].sort().values
    below = torch.searchsorted(others, clicks) + torch.searchsorted(others, clicks, right=True)
    return (below.double().mean() / 2 / len(others)).item()
