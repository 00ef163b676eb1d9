"""The names by which saved files and pickled models refer to embank's classes and functions.

A pickle records each by its module and name. So whatever a model, an optimizer or a state dict may contain
is listed here and takes this module as its own, and the private files are free to move. Never remove a name.
Programs have no need to import this module.
"""

import sys
from types import ModuleType
from typing import Any

import torch

from embank.torch.modules._collection import EmbeddingBagCollection, KeyedTensor
from embank.torch.modules._converted import ConvertedEmbedding, ConvertedEmbeddingBag
from embank.torch.modules._features import Features
from embank.torch.modules._guess import FetchTogether, Guesser, _Recipe
from embank.torch.modules._modules import Embedding, EmbeddingBag
from embank.torch.prefetching import _prefetch
from embank.torch.prefetching._prefetch import T, _Prefetcher, _wrap
from embank.torch.state._loading import _after_load, _before_load, _require_awaited
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._ddp import _after_forward, _Ignored, _refuse_fused_optimizer
from embank.torch.tensors._moment_tensor import Named, moment_tensor
from embank.torch.tensors._record import BankRecord, _warn_if_moved
from embank.torch.training._optimizer import _Copy


class _Loops:
    """Release 0.4 kept the settings of a `Prefetching` in one of these."""


class Prefetching(_prefetch.Prefetching[Any]):
    """Only 0.4 pickled a wrapped loader by its class and attributes. This turns into today's wrapper."""

    def __setstate__(self, state: dict[str, Any]) -> None:
        wrapper = _wrap(state.pop("loader"), state.pop("_loops")._prefetcher)
        vars(self).update(vars(wrapper), **state)
        object.__setattr__(self, "__class__", type(wrapper))


# Each is under the module of `embank.torch` in which release 0.4 had it, and in which its pickles look.
_PICKLED: dict[str, list[Any]] = {
    "_bank": [Bank],
    "_collection": [EmbeddingBagCollection, KeyedTensor],
    "_converted": [ConvertedEmbedding, ConvertedEmbeddingBag],
    "_ddp": [_after_forward, _Ignored, _refuse_fused_optimizer],
    "_features": [Features],
    "_guess": [FetchTogether, Guesser, _Recipe],
    "_loading": [_after_load, _before_load, _require_awaited],
    "_modules": [Embedding, EmbeddingBag],
    "_optimizer": [_Copy],
    "_prefetch": [_Loops, Prefetching, _Prefetcher, T, _wrap],
    "_record": [BankRecord, _warn_if_moved],
    "_state_dict": [Named, moment_tensor],
}

for _old_name, _members in _PICKLED.items():
    _old = sys.modules[f"embank.torch.{_old_name}"] = ModuleType(f"embank.torch.{_old_name}")
    for _member in _members:
        setattr(_old, _member.__name__, _member)
        _member.__module__ = __name__

# `torch.load` calls only functions that are allowed by name, unless it is given `weights_only=False`.
torch.serialization.add_safe_globals(
    [
        (moment_tensor, "embank.torch._state_dict.moment_tensor"),
        (moment_tensor, "embank.torch.serialization.moment_tensor"),
    ]
)
