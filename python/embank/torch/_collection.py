"""Many features and tables in one exchange, in the manner of TorchRec."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from embank import Table
from embank.torch._autograd import Fetched
from embank.torch._bank import Bank
from embank.torch._device import to_device
from embank.torch._lookup import Ids, Lookup, host_ids
from embank.torch._pooling import pool
from embank.torch._table_module import TableModule, check_table, identity


class KeyedTensor:
    """Pooled features side by side. It has the reading methods of TorchRec's class of this name."""

    def __init__(self, features: Mapping[str, Tensor]) -> None:
        self._keys = list(features)
        self._widths = [tensor.shape[1] for tensor in features.values()]
        self._values = torch.cat(list(features.values()), dim=1)

    def keys(self) -> list[str]:
        return self._keys

    def values(self) -> Tensor:
        """``(samples, the sum of the features' widths)``, in the order of :meth:`keys`."""
        return self._values

    def length_per_key(self) -> list[int]:
        return self._widths

    def to_dict(self) -> dict[str, Tensor]:
        return dict(zip(self._keys, torch.split(self._values, self._widths, dim=1), strict=True))

    def __getitem__(self, key: str) -> Tensor:
        return self.to_dict()[key]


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
        self._features_of = {
            table.name: [name for name, its in features.items() if its.name == table.name] for table in tables
        }
        self._features_by_bank = [
            [name for table in it.names for name in self._features_of[table]] for it in self._banks
        ]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def forward(self, features: Any) -> KeyedTensor:
        bags = self._parse(features)
        by_bank = [{name: bags[name] for name in names} for names in self._features_by_bank]
        lengths = [np.concatenate([it.lengths for it in its.values()]) for its in by_bank]
        # Bags of one id each need no pooling.
        shapes = [None if self.is_weighted or (it != 1).any() else it.shape for it in lengths]
        pooled: dict[str, Tensor] = {}
        for its, sizes, pulled in zip(
            by_bank, lengths, self._pull(self._join_ids(bags), shapes), strict=True
        ):
            pooled.update(self._pool(its, sizes, *pulled))
        return KeyedTensor({name: pooled[name] for name in self.modes})

    def extra_repr(self) -> str:
        return "\n".join(f"{it.name!r}, {it.dim}: {self._features_of[it.name]}" for it in self.tables)

    def _ids_by_table(self, input: Any) -> list[Ids]:
        return self._join_ids(self._parse(input))

    def _join_ids(self, bags: dict[str, _Bags]) -> list[Ids]:
        by_table = (self._features_of[table] for it in self._banks for table in it.names)
        return [np.concatenate([bags[name].ids for name in names]) for names in by_table]

    def _parse(self, features: Any) -> dict[str, _Bags]:
        if isinstance(features, Mapping):
            bags = {name: _from_tensors(features[name]) for name in self.modes if name in features}
        elif hasattr(features, "weights_or_none"):
            bags = _from_jagged(features)
        else:
            given = type(features).__name__
            raise TypeError(f"features must be a KeyedJaggedTensor or a dictionary, not {given}")
        for name in self.modes:
            if name not in bags:
                raise ValueError(f"the input lacks the feature {name!r}")
            ids, lengths, weights = bags[name]
            if (lengths < 0).any() or lengths.sum() != len(ids):
                raise ValueError(f"the offsets of {name!r} must rise from 0 to within its ids")
            if self.is_weighted and (weights is None or len(weights) != len(ids)):
                raise ValueError(f"the feature {name!r} needs a weight for each id")
            # A jagged tensor's weights may be meant for another collection, as in TorchRec.
            if weights is not None and not self.is_weighted and isinstance(features, Mapping):
                raise ValueError(f"the feature {name!r} has weights, which need is_weighted=True")
        samples = {name: len(bags[name].lengths) for name in self.modes}
        if len(set(samples.values())) > 1:
            raise ValueError(f"the features differ in their number of samples: {samples}")
        return bags

    def _pool(
        self, bags: dict[str, _Bags], lengths: Ids, fetched: Fetched, lookup: Lookup
    ) -> dict[str, Tensor]:
        """Pools the features of all tables of one width with one kernel."""
        weights, (sums, indices) = None, fetched
        if self.is_weighted:
            parts = [feature.weights for feature in bags.values() if feature.weights is not None]
            weights = to_device(torch.cat(parts), self._device)
        if indices is not None:
            sums = pool(fetched, lookup, lengths, mode="sum", weights=weights)
        samples = len(lengths) // len(bags)
        means = np.repeat([self.modes[name] == "mean" for name in bags], samples)
        if means.any():
            divisors = torch.from_numpy(np.where(means, np.maximum(lengths, 1), 1))
            sums = sums / to_device(divisors, self._device).unsqueeze(1)
        by_feature = self._cast(sums).view(len(bags), samples, sums.shape[1])
        return dict(zip(bags, by_feature.unbind(), strict=True))


class _Bags(NamedTuple):
    """One feature: its ids, how many of them each sample has, and maybe a weight for each id."""

    ids: Ids
    lengths: Ids
    weights: Tensor | None


def _from_tensors(feature: Tensor | tuple[Tensor, ...]) -> _Bags:
    if isinstance(feature, Tensor):
        per_sample = feature.shape[1:].numel()
        return _Bags(host_ids(feature), np.full(len(feature), per_sample), None)
    ids, offsets, *weights = feature
    lengths = np.diff(host_ids(offsets), append=len(ids))
    return _Bags(host_ids(ids), lengths, weights[0] if weights else None)


def _from_jagged(jagged: Any) -> dict[str, _Bags]:
    """Splits a ``KeyedJaggedTensor``, which is ordered by feature and then by sample."""
    if hasattr(jagged, "variable_stride_per_key") and jagged.variable_stride_per_key():
        raise ValueError("features with differing batch sizes (variable stride) are not supported")
    names, ids, weights = jagged.keys(), host_ids(jagged.values()), jagged.weights_or_none()
    bags, start = {}, 0
    for name, lengths in zip(names, np.split(host_ids(jagged.lengths()), len(names)), strict=True):
        end = start + int(lengths.sum())
        bags[name] = _Bags(ids[start:end], lengths, None if weights is None else weights[start:end])
        start = end
    return bags
