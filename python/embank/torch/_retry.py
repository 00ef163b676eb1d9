"""Tells when a step is repeated on the same gradients: after its push has failed, or after it has ended."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from weakref import ref

import torch
from torch import Tensor, nn

from embank.torch._dense import dense_parameters
from embank.torch._gradient import Rows
from embank.torch._trainer import Trainer


class FailedStep:
    """The gradients as they were when the push failed, after hooks, which a retry runs again."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._gradients = {it: None if it.grad is None else it.grad.detach().clone() for it in parameters}

    def is_being_repeated(self) -> bool:
        """Whether nothing has changed the gradients since."""
        return all(torch.equal(_numbers(it.grad), _numbers(old)) for it, old in self._gradients.items())

    def put_gradients_back(self) -> None:
        for parameter, gradient in self._gradients.items():
            parameter.grad = gradient


class LastStep:
    """Knows whether the model's gradients have been cleared or added to since a step. One stands for all."""

    has_returned = False
    """A step that an exception has cut short is called again to finish it."""

    def __init__(self, model: nn.Module) -> None:
        self._parameters, self._ended_at = list(dense_parameters(model)), 0
        self._witness: tuple[Tensor, Callable[[], Tensor | None], int] | None = None

    def note(self) -> None:
        found = ((it, ref(it.grad), it.grad._version) for it in self._parameters if it.grad is not None)
        self._witness, self._ended_at = next(found, None), Trainer.steps

    def is_being_repeated(self) -> bool:
        if not self._witness:  # Weights that had no gradients at the step had been cleared.
            return self.has_returned and not any(it.requires_grad for it in self._parameters)
        parameter, gradient, version = self._witness
        now = parameter.grad
        return self.has_returned and now is not None and now is gradient() and now._version == version

    def has_another_stepped(self) -> bool:
        """Whether an optimizer of the other weights may have done so since. The caller's own step counts."""
        return self._witness is not None and Trainer.steps > self._ended_at + 1


def _numbers(gradient: Tensor | None) -> Tensor:
    """Those that this rank has."""
    if gradient is None:
        return torch.empty(0, device="cpu")
    if type(gradient) is Rows:
        return gradient.source.values.cpu()
    local: Tensor = getattr(gradient, "_local_tensor", gradient)
    return (local._values() if local.is_sparse else local).cpu()
