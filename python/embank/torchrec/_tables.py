"""The tables of one of TorchRec's collections that live on the cluster."""

from __future__ import annotations

import warnings
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torchrec import EmbeddingBagCollection, JaggedTensor

import embank.torch
from embank import Table
from embank.torch._device import to_device
from embank.torch.modules._features import Bags, Features
from embank.torch.modules._uses import Use
from embank.torch.tensors._kernels import regular_form
from embank.torchrec._inputs import on_host


def contents(collection: Any) -> tuple[list[Any], str, Any]:
    """The configs of a collection that is not sharded, and the name and value of its tables' attribute."""
    if isinstance(collection, EmbeddingBagCollection):
        return collection.embedding_bag_configs(), "embedding_bags", collection.embedding_bags
    return collection.embedding_configs(), "embeddings", collection.embeddings


@dataclass(eq=False)
class Moved:
    """One such table."""

    config: Any
    table: Table
    key: str
    """The key of the table's weight in the collection's state dict."""
    outputs: list[str]
    """For each of its features, the key of the result."""
    settings: Mapping[str, Any]
    """FBGEMM's."""
    takes_any_id: bool


@dataclass(eq=False)
class Parsed:
    """An input that has been read, and waits for its lookup."""

    samples: int
    bags: list[Bags]
    inverse: tuple[list[str], Tensor] | None
    """In a variable batch: the features, and for each of them the distinct bag of every sample."""


class Tables(embank.torch.EmbeddingBagCollection):
    """Each rank looks up its own batch, so no id goes to another rank."""

    _names_its_tables = True
    outputs: list[str]
    """Those of the whole collection, in their order."""

    def __init__(self, moved: Sequence[Moved], is_weighted: bool, device: torch.device | None) -> None:
        by_output = {name: it for it in moved for name in it.outputs}
        pooling = {name: getattr(it.config, "pooling", None) for name, it in by_output.items()}
        super().__init__(
            {name: it.table for name, it in by_output.items()},
            mode={name: it.name.lower() if it else "sum" for name, it in pooling.items()},
            is_weighted=is_weighted,
            device=device,
        )
        self.is_pooled, by_name = None not in pooling.values(), {it.table.name: it for it in moved}
        self._by_bank = [[by_name[name] for name in bank.names] for bank in self._banks]
        self._features = _Features(self._by_bank, is_weighted)

    def _uses_of_tables(self) -> list[Use]:
        """With the outputs of the collection's other tables."""
        moved = {name: it for its in self._by_bank for it in its for name in it.outputs}
        uses = [Use(table=None, feature=it, is_weighted=None) for it in self.outputs]
        for column, use in enumerate(uses):
            if self.is_pooled:
                use["column"] = column
            if it := moved.get(use["feature"]):
                use["table"], use["dim"], use["is_bounded"] = it.table.name, it.table.dim, not it.takes_any_id
                use["num_embeddings"] = None if it.takes_any_id else int(it.config.num_embeddings)
                use["mode"] = self.modes[use["feature"]] if self.is_pooled else None
                use["padding_idx"] = None
        return uses

    def parse(self, features: Any) -> Parsed:
        return Parsed(*self._features.parse(features), features.inverse_indices_or_none())

    def unpooled(self, parsed: Parsed) -> Tensor:
        """A row for each id. All tables of an ``EmbeddingCollection`` have one width."""
        [bags] = parsed.bags
        return self._pull([(bags.ids, bags.ends)], [regular_form(bags.ids.shape, self._width)])[0]  # type: ignore[no-any-return]

    def by_feature(self, parsed: Parsed, rows: Tensor, with_ids: bool) -> dict[str, Any]:
        [bags], keys = parsed.bags, [name for it in self._by_bank[0] for name in it.outputs]
        lengths = np.ones(len(bags.ids)) if bags.lengths is None else bags.lengths
        by_key = torch.from_numpy(lengths.astype(np.int32)).view(len(keys), parsed.samples)
        sizes = by_key.sum(1).tolist()
        ids = torch.split(to_device(torch.tensor(bags.ids), rows.device), sizes) if with_ids else None
        parts = zip(keys, torch.split(rows, sizes), to_device(by_key, rows.device), strict=True)
        return {key: JaggedTensor(its, ids and ids[at], own) for at, (key, its, own) in enumerate(parts)}


class _Features(Features):
    def __init__(self, by_bank: list[list[Moved]], is_weighted: bool) -> None:
        super().__init__([[it.config.feature_names for it in moved] for moved in by_bank], is_weighted)
        self._moved, self._needs_weights = by_bank, is_weighted
        configs = (it.config for moved in by_bank for it in moved)
        self._modes = {it.pooling.name for it in configs if hasattr(it, "pooling")}
        self._heights = [np.array([it.config.num_embeddings for it in moved], np.uint64) for moved in by_bank]

    def parse(self, features: Any) -> tuple[int, list[Bags]]:
        if isinstance(features, Parsed):
            return features.samples, features.bags
        weights = (features := on_host(features)).weights_or_none()
        # A sharded collection applies an input's weights, whatever its `is_weighted` says.
        has_weights = bool(self._modes) and weights is not None and weights.is_floating_point()
        if has_weights and "MEAN" in self._modes:
            raise ValueError(
                "these features have weights, but a table on the cluster takes a mean, which FBGEMM weights "
                "differently on CPUs and GPUs. Give that collection features without weights."
            )
        self._is_weighted = has_weights or self._needs_weights
        samples, bags = super().parse(features)
        return samples, list(map(_within_bounds, bags, self._heights, self._moved))


def _within_bounds(bags: Bags, heights: Any, moved: list[Moved]) -> Bags:
    """As FBGEMM does, except that it leaves out an id of -1 on a GPU. So TorchRec can take all rows back."""
    if moved[0].takes_any_id:
        return bags
    ids = bags.ids.view(np.uint64)
    if not len(beyond := np.flatnonzero(ids >= heights.repeat(np.diff(bags.ends, prepend=0)))):
        return bags
    for number in np.unique(owners := bags.ends.searchsorted(beyond, "right")):
        config, mode = moved[number].config, moved[number].settings["bounds_check_mode"].name
        problem = f"the table {config.name!r} got ids outside its {config.num_embeddings:,} rows"
        if mode.endswith("FATAL") or -1 in bags.ids[beyond[owners == number]]:
            raise IndexError(problem)
        if not mode.endswith("IGNORE"):
            warnings.warn(f"{problem}. As in TorchRec, they get row 0.", RuntimeWarning, stacklevel=2)
    inside = bags.ids.copy()
    inside[beyond] = 0
    return bags._replace(ids=inside)
