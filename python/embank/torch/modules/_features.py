"""Reads a collection's input into the ids and bags of each of its banks, whatever the features' order."""

from __future__ import annotations

from collections.abc import Mapping
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from embank.torch.tensors._lookup import Ids, host_ids


class Bags(NamedTuple):
    """The bags of one bank, in order of table, feature and sample."""

    ids: Ids
    ends: Ids
    """Where each table's ids end."""
    lengths: Ids | None
    """``None`` if each bag has one id. Like the ``weights``, they are a copy."""
    weights: Tensor | None


class Features:
    def __init__(self, by_bank_and_table: list[list[list[str]]], is_weighted: bool) -> None:
        self.by_bank = [[name for names in it for name in names] for it in by_bank_and_table]
        self._names = [name for it in self.by_bank for name in it]
        self._last_of_tables = [np.cumsum([len(names) for names in it]) - 1 for it in by_bank_and_table]
        self._needed, self._is_weighted = set(self._names), is_weighted
        self._plan: tuple[list[str], list[tuple[Ids, list[tuple[int, int]]]]] = [], []
        """The latest input's keys. For each bank its features' places there, also as runs of neighbours."""

    def parse(self, features: Any) -> tuple[int, list[Bags]]:
        """Also returns the number of samples."""
        if isinstance(features, Mapping):
            return self._parse_dictionary(features)
        if not hasattr(features, "weights_or_none"):
            raise TypeError(
                f"features must be a KeyedJaggedTensor or a dictionary, not {type(features).__name__}"
            )
        if hasattr(features, "variable_stride_per_key") and features.variable_stride_per_key():
            raise ValueError("features with differing batch sizes (variable stride) are not supported")
        # Its weights may be meant for another collection, as in TorchRec.
        weights = features.weights_or_none() if self._is_weighted else None
        return self._split(
            features.keys(), host_ids(features.values()), host_ids(features.lengths()), weights
        )

    def _parse_dictionary(self, features: Mapping[str, Any]) -> tuple[int, list[Bags]]:
        if not features.keys() >= self._needed:
            raise _lacks(next(it for it in self._names if it not in features))
        given, alike = list(map(features.__getitem__, self._names)), None
        with suppress(TypeError, RuntimeError):  # Unless all are tensors of one shape.
            alike = torch.stack(given)
        if alike is not None and not self._is_weighted:
            return self._split_evenly(host_ids(alike), alike.shape[1:2].numel(), alike.shape[2:].numel())
        ids, lengths, weights = zip(*map(self._read, self._names, given), strict=True)
        if len(set(map(len, lengths))) > 1:
            samples = dict(zip(self._names, map(len, lengths), strict=True))
            raise ValueError(f"the features differ in their number of samples: {samples}")
        joined = torch.cat(weights) if self._is_weighted else None
        return self._split(self._names, np.concatenate(ids), np.concatenate(lengths), joined)

    def _split_evenly(self, ids: Ids, samples: int, length: int) -> tuple[int, list[Bags]]:
        """For features in our own order, whose bags all have this ``length``."""
        bags, start = [], 0
        for names, last_of_tables in zip(self.by_bank, self._last_of_tables, strict=True):
            ends = (last_of_tables + 1) * (samples * length)
            lengths = None if length == 1 else np.full(len(names) * samples, length)
            bags.append(Bags(ids[start : (start := start + ends[-1])], ends, lengths, None))
        return samples, bags

    def _read(self, name: str, feature: Any) -> tuple[Ids, Ids, Any]:
        if isinstance(feature, Tensor):
            ids, lengths, weights = host_ids(feature), np.full(len(feature), feature.shape[1:].numel()), None
        else:
            ids, weights = host_ids(feature[0]), feature[2] if len(feature) > 2 else None
            starts = host_ids(feature[1])
            lengths = np.concatenate([starts[1:], [len(ids)]])[: len(starts)] - starts
            if starts[0] if len(starts) else len(ids):
                raise _bad_offsets(name)
        if weights is not None and not self._is_weighted:
            raise ValueError(f"the feature {name!r} has weights, which need is_weighted=True")
        if self._is_weighted and (weights is None or len(weights) != len(ids)):
            raise _needs_weights(name)
        return ids, lengths, weights

    def _split(
        self, keys: list[str], ids: Ids, lengths: Ids, weights: Tensor | None
    ) -> tuple[int, list[Bags]]:
        plans, by_key = self._plans_for(keys), lengths.reshape(len(keys), -1 if len(lengths) else 0)
        shortest, sizes = lengths.min(initial=1), by_key.sum(1)
        if shortest < 0:
            raise _bad_offsets(keys[by_key.min(1).argmin()])
        starts = np.concatenate([[0], sizes.cumsum()])
        if starts[-1] > len(ids):
            raise _bad_offsets(keys[(starts[1:] > len(ids)).argmax()])
        if self._is_weighted and (weights is None or len(weights) < starts[-1]):
            raise _needs_weights(self._names[0])
        has_one_each, bags = shortest == 1 and starts[-1] == len(lengths), []
        for (places, runs), last_of_tables in zip(plans, self._last_of_tables, strict=True):
            spans = [slice(starts[first], starts[end]) for first, end in runs]
            own = ids[spans[0]] if len(spans) == 1 else np.concatenate([ids[it] for it in spans])
            own_weights = None if weights is None else torch.cat([weights[it] for it in spans])
            own_lengths = None if has_one_each else by_key[places].reshape(-1)
            bags.append(Bags(own, sizes[places].cumsum()[last_of_tables], own_lengths, own_weights))
        return by_key.shape[1], bags

    def _plans_for(self, keys: list[str]) -> list[tuple[Ids, list[tuple[int, int]]]]:
        known, plans = self._plan
        if not plans or keys != known:
            numbers, plans = {name: place for place, name in enumerate(keys)}, []
            for names in self.by_bank:
                if lacking := [it for it in names if it not in numbers]:
                    raise _lacks(lacking[0])
                places = np.array([numbers[it] for it in names])
                runs = np.split(places, np.flatnonzero(np.diff(places) != 1) + 1)
                plans.append((places, [(int(it[0]), int(it[-1]) + 1) for it in runs]))
            self._plan = list(keys), plans
        return plans


def _lacks(name: str) -> ValueError:
    return ValueError(f"the input lacks the feature {name!r}")


def _bad_offsets(name: str) -> ValueError:
    return ValueError(f"the offsets of {name!r} must rise from 0 to within its ids")


def _needs_weights(name: str) -> ValueError:
    return ValueError(f"the feature {name!r} needs a weight for each id")
