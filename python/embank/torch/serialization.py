"""Keeps saved files and pickled models loadable when this package's private files move.

A pickle names each class and function by its module's path.
"""

import sys

import torch

from embank.torch.modules import _collection, _converted, _features, _guess, _modules
from embank.torch.state import _loading, _state_dict
from embank.torch.tensors import _bank, _ddp, _record
from embank.torch.training import _optimizer, _prefetch

# Until release 0.4 these files were directly in `embank.torch`, and its pickles name them there.
for _module in (
    *(_bank, _ddp, _record, _loading, _state_dict),
    *(_collection, _converted, _features, _guess, _modules, _optimizer, _prefetch),
):
    sys.modules[f"embank.torch.{_module.__name__.rpartition('.')[2]}"] = _module

torch.serialization.add_safe_globals([(_state_dict.moment_tensor, "embank.torch._state_dict.moment_tensor")])
