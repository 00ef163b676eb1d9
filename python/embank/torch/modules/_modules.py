"""Drop-in replacements for ``nn.Embedding`` and ``nn.EmbeddingBag``."""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import numpy as np
import torch
from torch import Tensor

from embank import Table
from embank.torch._device import to_device
from embank.torch.modules._operator import new_port, traceable_lookup
from embank.torch.modules._table_module import TableModule, check_table
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._kernels import regular_form
from embank.torch.tensors._lookup import Asked, host_ids
from embank.torch.tensors._pooling import form_of_bags, pool

# PyTorch's options that a table cannot honour: each one's harmless value, and what to do instead.
_UNSUPPORTED: dict[str, tuple[object, str]] = {
    "max_norm": (None, "normalise the module's output instead"),
    "norm_type": (2.0, "normalise the module's output instead"),
    "scale_grad_by_freq": (False, "Adagrad has much the same effect"),
}


def check_options(options: dict[str, Any]) -> None:
    for name, value in options.items():
        harmless, advice = _UNSUPPORTED[name]
        if value != harmless:
            raise ValueError(f"{name} is not supported: {advice}")


class _OneTable(TableModule):
    _takes_tensor = True

    def __init__(
        self,
        table: Table,
        padding_idx: int | None,
        device: torch.device | str | None,
        dtype: torch.dtype | None,
        options: dict[str, Any],
    ) -> None:
        super().__init__({"weight": Bank([check_table(self, table)])}, device, dtype)
        self.padding_idx = table.client._last_paddings[table.name] = padding_idx
        options.pop("sparse", None)  # Only the rows in use ever get a gradient.
        for name in options.keys() - _UNSUPPORTED.keys():
            raise TypeError(f"{type(self).__name__} has no option {name!r}")
        check_options(options)

    @property
    def table(self) -> Table:
        return self.tables[0]

    @property
    def embedding_dim(self) -> int:
        return int(self._banks[0].shape[1])

    def extra_repr(self) -> str:
        padding = "" if self.padding_idx is None else f", padding_idx={self.padding_idx}"
        return f"{self.table.name!r}, {self.table.dim}{padding}"

    def _ask(self, input: Tensor) -> Asked:
        return [(host_ids(input), None)]

    def _is_padding(self, input: Tensor) -> Tensor:
        ids = host_ids(input).view(np.uint64)
        return to_device(torch.from_numpy(ids == (self.padding_idx or 0) % 2**64), self._device)

    def _follow_weights(self) -> None:
        super()._follow_weights()
        self._port = new_port(self._banks[0], self._key)
        with torch.inference_mode(False):  # For a number, each module would need a compiled graph of its own.
            self._key_tensor = torch.tensor([self._key], device="cpu")


class Embedding(_OneTable):
    """``nn.Embedding`` over a table: any 64-bit integer is an id, and there is no row count.

    Args:
        table: From :meth:`embank.Client.table`, which sets the width, initialiser and optimizer.
        padding_idx: An id that gives zeros and gets no gradient. A negative one is itself an id;
            it does not count from the end.
        device, dtype: Of the output. Ids may stay on the CPU, which is faster.

    Shape:
        Input ``(*)``, output ``(*, table.dim)``.

    Example::

        >>> embedding = embank.torch.Embedding(table)  # table.dim == 16
        >>> embedding(torch.tensor([[1, 2], [2, -2**63]])).shape
        torch.Size([2, 2, 16])
    """

    def __init__(
        self,
        table: Table,
        *,
        # Off by default, as in PyTorch. Give it if an id only pads the input, and must not be trained. Gain
        # not measured. No journal entry.
        padding_idx: int | None = None,
        device: torch.device | str | None = None,
        dtype: torch.dtype | None = None,
        **options: Any,
    ) -> None:
        super().__init__(table, padding_idx, device, dtype, options)

    def forward(self, input: Tensor) -> Tensor:
        if is_compiling := torch.compiler.is_compiling():
            output = traceable_lookup(self, input)[0].view(*input.shape, self.embedding_dim)
        else:
            output = self._eager_forward(input)
        output = self._cast(output)
        may_change = self._follows_padding and is_compiling
        if self.padding_idx is None or (not may_change and self._pads_with_zeros):
            return output
        is_padding = to_device(input.eq(self.padding_idx), output.device).unsqueeze(-1)
        return torch.where(is_padding, output.detach(), output)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _eager_forward(self, input: Tensor) -> Tensor:
        asked = [(host_ids(input), None)]
        return self._pull(asked, [regular_form(input.shape, self._width)], may_recur=True)[0]  # type: ignore[no-any-return]


class EmbeddingBag(_OneTable):
    """``nn.EmbeddingBag`` over a table: looks up bags of ids and pools each into one vector.

    Args:
        table: From :meth:`embank.Client.table`, which sets the width, initialiser and optimizer.
        mode: ``"sum"``, ``"mean"`` (the default, as in PyTorch) or ``"max"``.
        include_last_offset: Whether ``offsets`` ends with the length of ``input``.
        padding_idx: An id that is left out of its bag, and of the mean. A negative one is itself
            an id; it does not count from the end.
        device, dtype: Of the output. Ids and offsets may stay on the CPU, which is faster.

    Shape:
        Input ``(bags, ids per bag)``, or ``(ids,)`` with ``offsets`` ``(bags,)``.
        ``per_sample_weights`` has the input's shape and needs ``mode="sum"``.
        Output ``(bags, table.dim)``; an empty bag gives zeros.

    Example::

        >>> bag = embank.torch.EmbeddingBag(table, mode="sum")  # table.dim == 16
        >>> bag(torch.tensor([7, 8, 7]), offsets=torch.tensor([0, 2])).shape
        torch.Size([2, 16])
    """

    def __init__(
        self,
        table: Table,
        *,
        mode: str = "mean",
        # Off by default, as in PyTorch. Turn it on if `offsets` ends with the input's length. Gain not
        # measured. No journal entry.
        include_last_offset: bool = False,
        # Off by default, as in PyTorch. Give it if an id only pads the input, and must not be trained. Gain
        # not measured. No journal entry.
        padding_idx: int | None = None,
        device: torch.device | str | None = None,
        dtype: torch.dtype | None = None,
        **options: Any,
    ) -> None:
        super().__init__(table, padding_idx, device, dtype, options)
        if mode not in ("sum", "mean", "max"):
            raise ValueError(f"mode must be 'sum', 'mean' or 'max', not {mode!r}")
        self.mode = mode
        self.include_last_offset = include_last_offset

    def forward(
        self,
        input: Tensor,
        offsets: Tensor | None = None,
        per_sample_weights: Tensor | None = None,
    ) -> Tensor:
        weights = per_sample_weights
        if weights is not None:
            if weights.shape != input.shape:
                raise ValueError(f"per_sample_weights must have the input's shape, {tuple(input.shape)}")
            if self._cast(weights) is not weights and not torch.is_autocast_enabled(self._device.type):
                raise RuntimeError(f"per_sample_weights must have the module's dtype, {self._dtype}")
            weights = to_device(weights, self._device).reshape(-1)
        forward = self._traceable_forward if torch.compiler.is_compiling() else self._eager_forward
        return self._cast(forward(input, offsets, weights))

    def extra_repr(self) -> str:
        return f"{super().extra_repr()}, mode={self.mode!r}"

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _eager_forward(self, input: Tensor, offsets: Tensor | None, weights: Tensor | None) -> Tensor:
        asked, form = self._ask(input), form_of_bags(self, input.shape, offsets)
        if weights is not None and self.mode != "sum":
            raise NotImplementedError(f"per_sample_weights need mode='sum', not {self.mode!r}")
        if (self.mode == "max" and form.lengths is not None) or (
            weights is not None and weights.requires_grad
        ):
            [rows] = self._pull(asked, [regular_form((form.ids,), self._width)], may_recur=True)
            return self._pool(rows, self._is_padding(input), input, offsets, weights)
        if (
            weights is not None
        ):  # A copy, since the caller may fill its tensor again before the backward pass.
            form = replace(form, weights=weights.to(torch.float32, copy=True).contiguous(), is_regular=False)
        return self._pull(asked, [form], may_recur=weights is None)[0]  # type: ignore[no-any-return]

    def _traceable_forward(self, input: Tensor, offsets: Tensor | None, weights: Tensor | None) -> Tensor:
        rows, is_padding = traceable_lookup(self, input, offsets, is_bag=True)
        return self._pool(rows, is_padding, input, offsets, weights)

    def _pool(self, rows: Tensor, is_padding: Tensor, input: Tensor, offsets: Any, weights: Any) -> Tensor:
        padding = None if self.padding_idx is None else is_padding
        return pool(rows, padding, input.shape, offsets, self.include_last_offset, self.mode, weights)
