"""Modules that compute what the trained ones do, from a version's rows. ``torch.export`` can trace them."""

from __future__ import annotations

import copy
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partialmethod
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from embank.torch._errors import WeightError
from embank.torch.modules._collection import EmbeddingBagCollection, KeyedTensor
from embank.torch.modules._modules import Embedding, EmbeddingBag
from embank.torch.modules._uses import Use, use_of
from embank.torch.tensors._bank import UNBOUNDED
from embank.torch.tensors._pooling import pool

RowsOf = Callable[[str, int, Tensor], Tensor]
"""Takes a table's name and width, and ids of any shape. Gives their rows, in float32."""

_NEED_NO_ROWS = "shape", "size", "dim", "ndim", "numel", "dtype", "device", "is_cuda", "requires_grad"


@dataclass(frozen=True)
class ServedTable:
    """Takes the place of a :class:`embank.Table` in a scorer, which has no cluster to open one on.

    ``Embedding``, ``EmbeddingBag`` and ``EmbeddingBagCollection`` accept it, and get their rows from
    :func:`load_version`.

    Example::

        model = Ranker(embank.torch.EmbeddingBag(embank.torch.ServedTable("ads", dim=16), mode="sum"))
    """

    name: str
    dim: int
    _takes_tensor = True  # To a `Guesser`, a table stands for all of its modules.

    @staticmethod
    def _stand_in_for(kind: type) -> Callable[..., nn.Module] | None:
        known: dict[type, Any] = {Embedding: _embedding, EmbeddingBag: _bag, EmbeddingBagCollection: _Bags}
        return known.get(kind)


class Served(nn.Module):
    """One of PyTorch's own modules, after :func:`serve_in_place`."""

    table: ServedTable
    rows_of: RowsOf | None = None
    weight_of: Callable[[Served], Tensor] | None = None
    num_embeddings: int | None
    padding_idx: int | None
    _like: Tensor
    """It is empty, and follows ``to()``."""

    @property
    def weight(self) -> _Weight:
        return _Weight(self)

    def extra_repr(self) -> str:
        return f"{self.table.name!r}, {self.table.dim}"

    def _rows(self, ids: Tensor) -> Tensor:
        if self.rows_of is None:
            raise WeightError(f"the table {self.table.name!r} has no rows until embank.torch.load_version")
        return self.rows_of(self.table.name, self.table.dim, ids).to(self._like.device)

    def _is_padding(self, ids: Tensor) -> Tensor | None:
        if self.padding_idx is None:
            return None
        return (ids.long() == (self.padding_idx + 2**63) % 2**64 - 2**63).to(self._like.device)


class ServedEmbedding(Served, nn.Embedding):  # type: ignore[misc]
    pads_with_zeros = False
    """PyTorch's module gives the padding's row if it has one. The version knows whether it does."""

    def forward(self, input: Tensor) -> Tensor:
        rows = self._rows(input)
        if self.pads_with_zeros and (is_padding := self._is_padding(input)) is not None:
            rows = rows.masked_fill(is_padding.unsqueeze(-1), 0)
        return rows.to(self._like.dtype)


class ServedBag(Served, nn.EmbeddingBag):  # type: ignore[misc]
    def forward(
        self, input: Tensor, offsets: Tensor | None = None, per_sample_weights: Tensor | None = None
    ) -> Tensor:
        rows, is_padding = self._rows(input), self._is_padding(input)
        weights = None if per_sample_weights is None else per_sample_weights.to(rows)
        if torch.compiler.is_compiling():
            pooled = self._pool_without_loops(rows, is_padding, offsets, weights)
        else:
            rows, padding = rows.flatten(0, -2), None if is_padding is None else is_padding.flatten()
            # PyTorch's kernels disagree on whether ids beyond the last offset are in the last bag.
            if self.include_last_offset and offsets is not None and (end := int(offsets[-1])) < len(rows):
                parts = tree_map_only(Tensor, lambda it: it[:end], (input, rows, padding, weights))
                input, rows, padding, weights = parts
            pooled = pool(rows, padding, input.shape, offsets, self.include_last_offset, self.mode, weights)
        return pooled.to(self._like.dtype)

    def _pool_without_loops(self, rows: Tensor, is_padding: Any, offsets: Any, weights: Any) -> Tensor:
        """ONNX makes ``embedding_bag`` a loop over the bags."""
        is_max, kept = self.mode == "max", torch.ones_like(rows[..., :1])
        rows = rows if weights is None else rows * weights.unsqueeze(-1)
        if is_padding is not None:
            rows = rows.masked_fill(is_padding.unsqueeze(-1), -torch.inf if is_max else 0)
            kept = kept.masked_fill(is_padding.unsqueeze(-1), 0)
        if offsets is None:
            pooled, counts = rows.amax(1) if is_max else rows.sum(1), kept.sum(1)
        else:
            starts = offsets.to(rows.device, torch.int64)
            begun = starts.new_zeros(rows.shape[0] + 1).scatter_add(0, starts, torch.ones_like(starts))
            # The ids before the first offset, and those beyond a last one, go into bags that are cut off.
            bags, shape = begun.cumsum(0)[:-1].unsqueeze(1), (starts.shape[0] + 1, rows.shape[1])
            empty = rows.new_full(shape, -torch.inf if is_max else 0)
            pooled = empty.scatter_reduce(0, bags.expand_as(rows), rows, "amax" if is_max else "sum")
            counts = kept.new_zeros(shape[0], 1).scatter_add(0, bags, kept)
            own = torch.arange(starts.shape[0] - int(self.include_last_offset), device=rows.device) + 1
            pooled, counts = pooled.index_select(0, own), counts.index_select(0, own)
        if is_max:
            return pooled.masked_fill(counts == 0, 0)
        return pooled / counts.clamp(min=1) if self.mode == "mean" else pooled


def serve_in_place(module: Any, table: ServedTable, device: torch.device | str) -> Any:
    """The module stays the same object, and loses its weight."""
    like = torch.empty(0, dtype=module._parameters.pop("weight").dtype, device=device)
    module.__class__ = ServedEmbedding if isinstance(module, nn.Embedding) else ServedBag
    module.table = table
    module.register_buffer("_like", like, persistent=False)
    return module


class _Weight:
    """Gets a small table's rows when it is computed with. TorchRec asks for its type in every call."""

    def __init__(self, module: Served) -> None:
        self._module, self.dtype, self.device = module, module._like.dtype, module._like.device

    def _rows(self) -> Tensor:
        if self._module.weight_of is None:
            raise WeightError(f"the table {self._module.table.name!r} has no rows until load_version")
        return self._module.weight_of(self._module)

    @classmethod
    def __torch_function__(cls, function: Any, _types: Any, args: Any = (), options: Any = None) -> Any:
        args, options = tree_map_only(_Weight, _Weight._rows, (args, options or {}))
        return function(*args, **options)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        if name not in _NEED_NO_ROWS:
            return getattr(self._rows(), name)
        shape = self._module.num_embeddings or UNBOUNDED, self._module.table.dim
        return getattr(torch.empty((), dtype=self.dtype, device=self.device).expand(shape), name)

    def _call(self, method: str, *args: Any) -> Any:
        return self.__torch_function__(getattr(Tensor, method), (), (self, *args))


_BINARY = "add", "sub", "mul", "truediv", "matmul", "pow"
_OTHERS = "getitem", "len", "iter", "neg", "abs", "eq", "ne", "lt", "le", "gt", "ge"
for _name in (*_BINARY, *(f"r{it}" for it in _BINARY), *_OTHERS):
    setattr(_Weight, f"__{_name}__", partialmethod(_Weight._call, f"__{_name}__"))


class _KeptWeight(nn.Parameter):
    """A module's former parameter, which the model may have kept in a list. In training that follows too."""

    served: Served

    def __getattribute__(self, name: str) -> Any:
        return getattr(self.served.weight, name) if name in _NEED_NO_ROWS else super().__getattribute__(name)

    @classmethod
    def __torch_function__(cls, function: Any, _types: Any, args: Any = (), options: Any = None) -> Any:
        given = tree_map_only(_KeptWeight, lambda it: it.served.weight._rows(), (args, options or {}))
        return function(*given[0], **given[1])


def follow_version(weight: nn.Parameter, module: nn.Module) -> None:
    vars(weight)["served"], weight.__class__ = module, _KeptWeight


@dataclass
class Layout:
    """How a trained collection has pooled."""

    columns: list[str]
    takes_any_weights: bool


def has_known_forward(module: nn.Module) -> bool:
    """Whether it is a collection that :func:`pool_as_trained` can call."""
    torchrec = sys.modules.get("torchrec")
    kinds = (_Bags, torchrec.EmbeddingBagCollection) if torchrec else (_Bags,)
    return any(isinstance(module, it) and type(module).forward is it.forward for it in kinds)


def pool_as_trained(collection: Any, layouts: Mapping[nn.Module, Layout], features: Any) -> Any:
    """TorchRec's sharded collections order their columns by the plan, and apply any weights that ids have."""
    if (layout := layouts.get(collection)) and layout.takes_any_weights and not isinstance(collection, _Bags):
        weights = features.weights_or_none() if hasattr(features, "weights_or_none") else None
        collection = copy.copy(collection)  # Other threads are calling it too.
        collection._is_weighted = weights is not None and weights.is_floating_point()
    pooled = type(collection).forward(collection, features)
    if not layout or [*(keys := {str(it): it for it in pooled.keys()})] == layout.columns:  # noqa: SIM118
        return pooled
    parts = {keys[it]: pooled[keys[it]] for it in layout.columns}
    if isinstance(pooled, KeyedTensor):
        return KeyedTensor(parts)
    return pooled.from_tensor_list([*parts], [*parts.values()])


def _embedding(table: ServedTable, **options: Any) -> nn.Module:
    made = _module(nn.Embedding, table, **options)
    vars(made)["pads_with_zeros"] = True
    return made


def _bag(table: ServedTable, **options: Any) -> nn.Module:
    return _module(nn.EmbeddingBag, table, **options)


def _module(
    kind: type, table: ServedTable, padding_idx: int | None = None, device: Any = None, **options: Any
) -> nn.Module:
    made: Served = serve_in_place(kind(1, table.dim, device="meta", **options), table, device or "cpu")
    vars(made).update(padding_idx=padding_idx, num_embeddings=None)
    return made


class _Bags(nn.Module):
    """Stands in for :class:`EmbeddingBagCollection`."""

    def __init__(
        self,
        features: Mapping[str, ServedTable],
        *,
        mode: str | Mapping[str, str] = "sum",
        is_weighted: bool = False,
        **options: Any,
    ) -> None:
        super().__init__()
        self.modes = {name: mode if isinstance(mode, str) else mode[name] for name in features}
        self.bags = nn.ModuleList(_bag(it, mode=self.modes[name], **options) for name, it in features.items())
        self.is_weighted = is_weighted

    def _uses_of_tables(self) -> list[Use]:
        bags: Any = enumerate(zip(self.modes, self.bags, strict=True))
        return [
            use_of(it, it.table.name)
            | {"feature": str(name), "column": at, "is_weighted": bool(self.is_weighted)}
            for at, (name, it) in bags
        ]

    def forward(self, features: Any) -> KeyedTensor:
        if not isinstance(features, Mapping):
            parts = {
                name: (it.values(), it.offsets()[:-1], it.weights_or_none())
                for name, it in features.to_dict().items()
            }
            features = {name: it if self.is_weighted else it[:2] for name, it in parts.items()}
        pooled = {}
        for name, bag in zip(self.modes, self.bags, strict=True):
            given: Any = (it.unsqueeze(-1).flatten(1),) if isinstance(it := features[name], Tensor) else it
            if (len(given) > 2 and given[2] is not None) != self.is_weighted:
                raise ValueError(f"the feature {name!r} must have weights if and only if is_weighted is True")
            pooled[name] = bag(*given)
        return KeyedTensor(pooled)
