"""Many features and tables in one exchange, in the manner of TorchRec."""

from __future__ import annotations

from collections.abc import Mapping
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from torch import Tensor

from embank import Table
from embank.torch._device import to_device
from embank.torch.modules._features import Bags, Features
from embank.torch.modules._table_module import TableModule, check_table, identity
from embank.torch.modules._uses import Use
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._kernels import Form, regular_form
from embank.torch.tensors._lookup import Asked
from embank.torch.tensors._pooling import pool


class KeyedTensor:
    """Pooled features side by side. It has the reading methods of TorchRec's class of this name."""

    def __init__(self, features: Mapping[str, Tensor]) -> None:
        self._keys = list(features)
        self._widths = [tensor.shape[1] for tensor in features.values()]
        self._values = torch.cat(list(features.values()), dim=1)

    @classmethod
    def _of(cls, keys: list[str], widths: list[int], values: Tensor) -> KeyedTensor:
        made = cls.__new__(cls)
        made._keys, made._widths, made._values = keys.copy(), widths.copy(), values
        return made

    def keys(self) -> list[str]:
        return self._keys

    def values(self) -> Tensor:
        """``(samples, the sum of the features' widths)``, in the order of :meth:`keys`."""
        return self._values

    def length_per_key(self) -> list[int]:
        return self._widths

    def offset_per_key(self) -> list[int]:
        return list(accumulate(self._widths, initial=0))

    def key_dim(self) -> int:
        return 1

    def device(self) -> torch.device:
        return self._values.device

    def to_dict(self) -> dict[str, Tensor]:
        return dict(zip(self._keys, torch.split(self._values, self._widths, dim=1), strict=True))

    def __getitem__(self, key: str) -> Tensor:
        if "_by_key" not in vars(self):
            self._by_key = dict(
                zip(
                    self._keys,
                    zip(accumulate(self._widths, initial=0), self._widths, strict=False),
                    strict=True,
                )
            )
        return self._values.narrow(1, *self._by_key[key])


class EmbeddingBagCollection(TableModule):
    """Pools many features from many tables, with one exchange with each server.

    Args:
        features: Each feature's table. Features may share one, and then share its rows.
        mode: ``"sum"`` (the default, as in TorchRec) or ``"mean"``, for all or by feature.
        is_weighted: Whether to use the input's per-id weights, which needs ``"sum"``.
        device, dtype: Of the output. The input may stay on the CPU, which is faster.

    The input is a TorchRec ``KeyedJaggedTensor``, or a dictionary that gives each feature as
    ``ids`` of shape ``(samples,)`` or ``(samples, ids per sample)``, as ``(ids, offsets)``, or
    as ``(ids, offsets, weights)``. Features that the collection does not know are ignored.

    Its tables of each width share one parameter, such as ``dim16_weight``.

    Example::

        >>> bags = EmbeddingBagCollection({"user": users, "item": items, "seen": items})
        >>> pooled = bags({
        ...     "user": torch.tensor([10, 11]),
        ...     "item": torch.tensor([5, 6]),
        ...     "seen": (torch.tensor([6, 7, 8]), torch.tensor([0, 3])),
        ... })
        >>> pooled["seen"].shape, pooled.values().shape  # widths 8 and 16
        (torch.Size([2, 16]), torch.Size([2, 40]))
    """

    def __init__(
        self,
        features: Mapping[str, Table],
        *,
        mode: str | Mapping[str, str] = "sum",
        # Off by default, as in TorchRec. Turn it on if the input has a weight for each id. Gain not measured.
        # No journal entry.
        is_weighted: bool = False,
        device: torch.device | str | None = None,
        dtype: torch.dtype | None = None,
    ) -> None:
        if not features:
            raise ValueError("a collection needs at least one feature")
        tables = list({identity(check_table(self, it)): it for it in features.values()}.values())
        widths = dict.fromkeys(it.dim for it in tables)
        banks = {f"dim{dim}_weight": Bank([it for it in tables if it.dim == dim]) for dim in widths}
        super().__init__(banks, device, dtype)
        self.tables = tuple(tables)
        if any(table.client is not tables[0].client for table in tables):
            raise ValueError("a collection's tables must come from one client")
        self.modes = {name: mode if isinstance(mode, str) else mode[name] for name in features}
        allowed = ("sum",) if is_weighted else ("sum", "mean")
        for name, chosen in self.modes.items():
            if chosen not in allowed:
                raise ValueError(f"the mode of {name!r} must be one of {allowed}, not {chosen!r}")
        self.is_weighted = is_weighted
        self._features_of: dict[str, list[str]] = {it.name: [] for it in tables}
        for name, table in features.items():
            self._features_of[table.name].append(name)
        self._features = Features(
            [[self._features_of[it] for it in bank.names] for bank in self._banks], is_weighted
        )
        self._keys, self._widths = list(features), [it.dim for it in features.values()]
        firsts = dict(zip(features, accumulate(self._widths, initial=0), strict=False))
        self._columns = [np.array([firsts[it] for it in names]) for names in self._features.by_bank]
        self._means = [
            np.array([self.modes[it] == "mean" for it in names]) for names in self._features.by_bank
        ]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def forward(self, features: Any) -> KeyedTensor:
        samples, bags = self._features.parse(features)
        if any(it.weights is not None and it.weights.requires_grad for it in bags):
            values = self._pool_with_trained_weights(samples, bags)
        else:
            shape, forms = (samples, sum(self._widths)), []
            for it, mean, columns in zip(bags, self._means, self._columns, strict=True):
                weights = None if it.weights is None else to_device(it.weights.float(), self._device)
                forms.append(Form(shape, len(it.ids), it.lengths, mean, weights, columns))
            [values] = self._pull([(it.ids, it.ends) for it in bags], forms)
        return KeyedTensor._of(self._keys, self._widths, self._cast(values))

    def extra_repr(self) -> str:
        return "\n".join(f"{it.name!r}, {it.dim}: {self._features_of[it.name]}" for it in self.tables)

    def _uses_of_tables(self) -> list[Use]:
        tables = {feature: it for it in self.tables for feature in self._features_of[it.name]}
        return [
            Use(table=tables[it].name, feature=str(it), column=at, dim=tables[it].dim)
            | {"num_embeddings": None, "mode": self.modes[it], "is_weighted": bool(self.is_weighted)}
            for at, it in enumerate(self._keys)
        ]

    def _ask(self, input: Any) -> Asked:
        return [(it.ids, it.ends) for it in self._features.parse(input)[1]]

    def _pool_with_trained_weights(self, samples: int, bags: list[Bags]) -> Tensor:
        forms = [
            regular_form(it.ids.shape, bank.shape[1]) for it, bank in zip(bags, self._banks, strict=True)
        ]
        pooled: dict[str, Tensor] = {}
        outputs = self._pull([(it.ids, it.ends) for it in bags], forms)
        for names, it, rows in zip(self._features.by_bank, bags, outputs, strict=True):
            lengths = np.ones(len(it.ids), np.int64) if it.lengths is None else it.lengths
            offsets = torch.from_numpy(np.cumsum(lengths) - lengths)
            sums = pool(rows, None, it.ids.shape, offsets, False, "sum", to_device(it.weights, self._device))  # type: ignore[arg-type]
            pooled.update(zip(names, sums.view(len(names), samples, rows.shape[1]), strict=True))
        return torch.cat([pooled[it] for it in self._keys], dim=1)
