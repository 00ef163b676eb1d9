"""The tensor that stands for a copy of a large table's weight, and names its moment in place of its rows."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any, NoReturn

import torch
from torch import Tensor

from embank.torch._errors import WeightError
from embank.torch.tensors._hollow import Hollow


class Named:
    """The value of a :class:`MomentTensor`: the moment of each table. Only a restore turns that into rows."""

    def __init__(self, moments: Mapping[str, str]) -> None:
        self.moments = dict(moments)

    @property
    def names(self) -> list[str]:
        return list(self.moments)

    def whole(self, *_args: Any) -> NoReturn:
        if not self.moments:
            raise WeightError(
                "this stands for an optimizer's state of a table, which stays on the cluster. After revert() "
                "or a deep copy, make a new optimizer."
            )
        raise WeightError(
            f"this copy of a weight names the rows of {self.names} and does not hold them, since they are "
            "too many, or have ids beyond num_embeddings. Keep them with embank.torch.save or Client.export."
        )

    before_write = whole


class MomentTensor(Hollow):
    """The copy of a weight whose table does not fit in it. It loads while the table is at its moment."""

    source: Named

    def copy(self, dtype: torch.dtype, device: torch.device) -> MomentTensor:
        return self.of(Named(self.source.moments), self.shape, dtype, device)

    def assign(self, given: Tensor) -> Any:
        if not isinstance(given, MomentTensor):
            return NotImplemented
        self.source.moments = given.source.moments
        return self

    def data_ptr(self) -> int:
        raise WeightError(
            f"a state dict only names the rows of {self.source.names}, which safetensors cannot store. Write "
            "it with torch.save, as Accelerate and Transformers do if given safe_serialization=False."
        )

    def __deepcopy__(self, _memo: dict[int, Any]) -> MomentTensor:
        return self.copy(self.dtype, self.device)

    def __reduce_ex__(self, _protocol: Any) -> Any:
        return moment_tensor, (self.source.moments, tuple(self.shape), self.dtype)


def moment_tensor(moments: Mapping[str, str], shape: Sequence[int], dtype: torch.dtype) -> MomentTensor:
    """Saved files call this, so its name and arguments must stay: see ``serialization.py``."""
    return MomentTensor.of(Named(moments), shape, dtype)
