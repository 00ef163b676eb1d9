"""Lets a step be repeated after its push has failed, though the dense optimizer's hooks then run again."""

from __future__ import annotations

from collections.abc import Sequence

import torch
from torch import Tensor

from embank.torch._gradient import Rows


class FailedStep:
    """The gradients as they were when the push failed, after those hooks had scaled or clipped them."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._gradients = {it: None if it.grad is None else it.grad.detach().clone() for it in parameters}

    def is_being_repeated(self) -> bool:
        """Whether nothing has changed the gradients since."""
        return all(torch.equal(_numbers(it.grad), _numbers(old)) for it, old in self._gradients.items())

    def put_gradients_back(self) -> None:
        for parameter, gradient in self._gradients.items():
            parameter.grad = gradient


def _numbers(gradient: Tensor | None) -> Tensor:
    """Those that this rank has."""
    if gradient is None:
        return torch.empty(0, device="cpu")
    if type(gradient) is Rows:
        return gradient.source.values.cpu()
    local: Tensor = getattr(gradient, "_local_tensor", gradient)
    return (local._values() if local.is_sparse else local).cpu()
