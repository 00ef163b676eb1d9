"""Tells when a step whose push has failed is repeated on the same gradients."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

from embank.torch.tensors._gradient import Rows


class FailedStep:
    """The gradients as they were when the push failed, after hooks, which a retry runs again."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._gradients = {it: None if it.grad is None else _copy(it.grad) for it in parameters}

    def is_being_repeated(self) -> bool:
        """Whether nothing has changed the gradients since."""
        return all(torch.equal(_numbers(it.grad), _numbers(old)) for it, old in self._gradients.items())

    def put_gradients_back(self) -> None:
        for parameter, gradient in self._gradients.items():
            parameter.grad = gradient


def _copy(gradient: Any) -> Any:
    copy = gradient.detach().clone()
    if type(gradient) is Rows:  # A copy of a pushed gradient would otherwise pass for a new one.
        copy.source.stage, copy.source.set_aside_as = gradient.source.stage, gradient.source.set_aside_as
    return copy


def _numbers(gradient: Tensor | None) -> Tensor:
    """The numbers that this rank has of a gradient."""
    if gradient is None:
        return torch.empty(0, device="cpu")
    if type(gradient) is Rows:
        return gradient.source.values.cpu()
    local: Tensor = getattr(gradient, "_local_tensor", gradient)
    return (local._values() if local.is_sparse else local).cpu()
