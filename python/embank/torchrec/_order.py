"""Keeps dense weights that TorchRec has trained from getting their columns in another order.

TorchRec orders a pooled output by its plan, and a collection on the cluster by its configs. That matters only
to a model that takes ``values()`` without asking for the keys, so that is where it is refused.
"""

from __future__ import annotations

import warnings
from typing import Any

import torch
from torchrec import KeyedTensor

from embank.torch._callers import is_called_by_torchrec
from embank.torch._errors import RowsMismatch
from embank.torchrec._moving import Checkpoint, Model

Reordering = tuple[str, bool]
"""What to tell a model that takes ``values()`` whole, and whether it may go on."""


def reordering_of(source: Model | Checkpoint, path: str, pooled: dict[str, Any]) -> Reordering | None:
    """``pooled`` has the config and the outputs of each of the collection's tables."""
    ours = [name for _, names in pooled.values() for name in names]
    if len(pooled) < 2:
        return None
    if isinstance(source, Model):
        theirs = list(getattr(source.root.get_submodule(path), "_embedding_names", ours))
        is_certain, is_likely, known = theirs == ours, False, f"had the order {theirs}"
    else:  # A checkpoint does not hold its plan.
        writers = [source.writers_of(f"{path}.embedding_bags.{it}.weight".lstrip(".")) for it in pooled]
        kinds = {(it.pooling, it.data_type) for it, _ in pooled.values()}
        is_likely = len(kinds) == len(set(map(len, writers))) == 1 and writers == sorted(writers)
        is_certain, known = is_likely and source.has_one_writer(), "had the order that its plan gave them"
    problem = (
        f"the model takes the values() of {path or 'its collection'} whole. They now have the order "
        f"{ours}, and under TorchRec they {known}. Join them by name in the old order, as in "
        "torch.cat([pooled[key] for key in old_keys], 1)."
    )
    return None if is_certain else (problem, is_likely)


class Reordered(KeyedTensor):  # type: ignore[misc]
    def __init__(self, problem: str, may_go_on: bool, *parts: Any) -> None:
        super().__init__(*parts)
        self._problem, self._may_go_on = problem, may_go_on

    def keys(self) -> Any:
        self._problem = ""
        return super().keys()

    def values(self) -> Any:
        is_models = torch.compiler.is_compiling() or not is_called_by_torchrec()
        if self._problem and is_models:
            if not self._may_go_on:
                raise RowsMismatch(self._problem)
            warnings.warn(self._problem, RuntimeWarning, stacklevel=2)
        return super().values()
