"""Every function of PyTorch and TorchRec that embank replaces for the whole process, each with its reason.

A patch is the last resort, where a library offers no hook of its own. It takes effect only once another file
adds a hook to it, and ``git grep`` for its name finds that hook. Single objects that a program hands to
embank, such as its optimizer, its DDP model or its torchft manager, are changed where they are used.

PyTorch's own global hooks need no patch. embank registers those for modules in ``modules/_replaced.py`` and
``tensors/_ddp.py``, and those for optimizers' steps in ``training/_dense.py`` and ``ranks/_sharded.py``.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import wraps
from pkgutil import resolve_name
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.utils import _foreach_utils

Hook = Callable[..., Any]
"""Runs in place of the library's function. It gets that function, and then the call's arguments."""

_ADDED: WeakKeyDictionary[object, set[tuple[str, Hook]]] = WeakKeyDictionary()
_ATEN: Any = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]


@dataclass(frozen=True)
class Patch:
    owner: str
    """The module or class that has the function. It is imported only when a hook is added."""
    name: str
    older_name: str | None = None
    """What releases of the library that lack ``name`` call the function."""
    in_subclasses: bool = False
    """Whether to patch the overrides too. Adding the hook again reaches subclasses that are new since."""

    def add(self, hook: Hook) -> None:
        """Adding the same hook twice has no further effect."""
        owner = resolve_name(self.owner)
        name = self.older_name if self.older_name and not hasattr(owner, self.name) else self.name
        for it in [owner, *(_overriding(owner, name) if self.in_subclasses else ())]:
            if (name, hook) not in (added := _ADDED.setdefault(it, set())):
                added.add((name, hook))
                _replace(it, name, hook)


def _overriding(kind: Any, name: str) -> Iterator[type]:
    for subclass in kind.__subclasses__():
        if name in vars(subclass):
            yield subclass
        yield from _overriding(subclass, name)


def _replace(owner: object, name: str, hook: Hook) -> None:
    original = getattr(owner, name)

    @wraps(original)
    def patched(*args: Any, **options: Any) -> Any:
        return hook(original, *args, **options)

    is_static = isinstance(inspect.getattr_static(owner, name), staticmethod)
    setattr(owner, name, staticmethod(patched) if is_static else patched)


BROADCAST = Patch("torch.distributed", "_broadcast_coalesced")
"""Lightning sends all of a model's parameters in one buffer, and a table's has no memory to send."""

JOIN_ROLL_CALL = Patch("torch.distributed.algorithms.join:Join", "notify_join_context")
"""The rows' gradient is averaged over the ranks that still have data, which only this call counts."""

JOIN_ENTER = Patch("torch.distributed.algorithms.join:Join", "__enter__")
"""Refuses a ``ZeroRedundancyOptimizer`` that holds tables."""

FSDP_DIVIDE_FACTOR = Patch(
    "torch.distributed.fsdp:FSDPModule", "set_gradient_divide_factor", "set_reduce_scatter_divide_factor"
)
"""FSDP2 forgets the factor of a unit that has only tables."""

PLATEAU_STEP = Patch("torch.optim.lr_scheduler:ReduceLROnPlateau", "step")
"""Of PyTorch's schedulers, only this one leaves no mark on its optimizer."""

SCALER_SCALE = Patch("torch.amp:GradScaler", "scale", in_subclasses=True)
"""``in_backward`` must not push the gradients of a scaled loss."""

SCALER_UNSCALE = Patch("torch.amp:GradScaler", "unscale_", in_subclasses=True)
SCALER_STEP = Patch("torch.amp:GradScaler", "step", in_subclasses=True)
"""A replica that torchft heals needs the others' scale before it unscales, which both of these do.

Under FSDP2 they must also meet a table's gradient before the sharded ones.
"""

OPTIMIZER_LOAD = Patch("torch.optim:Optimizer", "load_state_dict")
"""In saves of formats 4 and 5, a collection had fewer parameters."""

LOAD_PLAN = Patch("torch.distributed.checkpoint.default_planner", "create_default_local_load_plan")
"""Old distributed checkpoints lack the keys of tables, and the loader asks no module about that."""

TORCHREC_TENSOR_SIZE = Patch("torchrec.distributed.planner.storage_reservations", "get_tensor_size_bytes")
"""The planner would reserve memory for a converted table."""

_SHARDERS = (
    "torchrec.distributed.embeddingbag:EmbeddingBagCollectionSharder",
    "torchrec.distributed.embedding:EmbeddingCollectionSharder",
)
TORCHREC_SHARDABLE = [Patch(it, "shardable_parameters") for it in _SHARDERS]
TORCHREC_SHARD = [Patch(it, "shard") for it in _SHARDERS]
"""``DistributedModelParallel`` would replace a converted collection's tables by new ones."""

TORCHREC_ENUMERATE = Patch("torchrec.distributed.planner.enumerators:EmbeddingEnumerator", "enumerate")
"""The planner tells a sharder nothing of the constraints of tables that it is not asked to place."""

TORCHREC_MOVE_FEATURES = Patch("torchrec.sparse.jagged_tensor:KeyedJaggedTensor", "to")
"""Keeps the ids in host memory when a batch moves to a GPU, so that a lookup need not copy them back."""

TORCHREC_OPTIMIZER_STATE = Patch("torchrec.optim.keyed:KeyedOptimizer", "state_dict")
TORCHREC_OPTIMIZER_LOAD = Patch("torchrec.optim.keyed:KeyedOptimizer", "load_state_dict")
"""A table's optimizer state is on the cluster, and TorchRec's optimizers run no hooks for state dicts."""


def replace_shallow_copy_check(check: Callable[[Any, Any], Any]) -> None:
    """``other.data = weight`` asks only this operator, and no tensor subclass can refuse it otherwise."""
    _ATEN.impl("_has_compatible_shallow_copy_type", check, "PythonTLSSnapshot")


def allow_in_foreach_operations(kind: type[torch.Tensor]) -> None:
    """As DTensor does. PyTorch's clipping then asks for all norms in one call, which can be a collective."""
    _foreach_utils._foreach_supported_types.append(kind)


def is_part_of_multi_grad_hook(hook: object) -> bool:
    """Whether ``register_multi_grad_hook`` has made it for one tensor, and waits for the others' too.

    Under ``mode="any"`` it makes a wrapper, which waits for none.
    """
    return (
        inspect.isfunction(hook)
        and hook.__module__ == "torch.autograd.graph"
        and not hasattr(hook, "__wrapped__")
    )


def wrap_function_of_multi_grad_hook(part: Any, wrap: Callable[[Any], Any]) -> None:
    """Changes that one hook, and only its closure leads to the program's function.

    A PyTorch that keeps it elsewhere is left as it is, and may call it with nothing but ``None``.
    """
    cell = dict(zip(part.__code__.co_freevars, part.__closure__ or (), strict=True)).get("fn")
    if cell is not None and callable(cell.cell_contents):
        cell.cell_contents = wrap(cell.cell_contents)


def torchrec_tracker_search(tracker: type) -> Patch:
    """A delta tracker would leave embank's tables out. Its class depends on TorchRec's release."""
    return Patch(f"{tracker.__module__}:{tracker.__qualname__}", "fqn_to_feature_names")
