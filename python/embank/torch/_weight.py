"""What a converted table's weight becomes.

``convert`` changes the class of the very ``nn.Parameter`` that held the rows, and frees its memory. So a list
or another layer that kept it holds no dead copy: every use comes through :meth:`Weight.__torch_function__`.

Constructors such as ``torch.tensor`` ask no subclass, and are seen only by the dispatcher. That calls a
tensor only if it was born of a subclass, so a weight gets the insides of such a tensor. They are sparse and
empty, so that PyTorch raises for what takes the memory unseen, as ``other.data = weight`` does.
"""

from __future__ import annotations

import gc
import inspect
import warnings
from collections import OrderedDict
from collections.abc import Callable
from typing import Any
from weakref import WeakSet, ref

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map

from embank import Table
from embank._batch import Values
from embank.torch._anchor import MOVE_THE_PENALTY, WeightError, is_about_layout, name_of
from embank.torch._fingerprint import is_stored
from embank.torch._job import flush_before_read
from embank.torch._snapshot import Snapshot
from embank.torch._tracing import is_asked_by_the_compiler

_LEAVE_DENSE = "leave the table dense: convert(..., include=lambda name, module: name != ...)"
_OF_THE_ANCHOR = {"dtype", "device", "is_cpu", "is_cuda", "is_meta", "element_size", "get_device"}
_OF_THE_ANCHOR |= {"requires_grad", "requires_grad=", "requires_grad_"}
_OF_THE_GRADIENT = {"grad", "grad=", "register_hook", "register_post_accumulate_grad_hook"}


class Weight(nn.Parameter):
    """A converted module's ``weight``. It can be frozen, and read if its table is small. All else raises."""

    table: Table
    is_small: bool
    recipe: _Recipe
    old_insides: Tensor
    """Those of the plain parameter, without its values. They answer for the layout."""
    owners: WeakSet[Any]
    """The modules that look this table up. They share one anchor."""
    old_memory: tuple[ref[torch.UntypedStorage], int]
    """The storage that held the rows, which lives on if another tensor shares it, and their address."""
    has_warned_of_old_memory: bool
    snapshot: Snapshot
    watched: list[torch.UntypedStorage]
    """The rows in state dicts that may yet be written to, or have been."""
    followed_through: object = None
    """The table's handle when the padding was last looked at. Reopening the table gives it another."""

    @staticmethod
    def take_over(parameter: Tensor, table: Table, is_small: bool) -> Weight:
        _see_inputs_of_backward()
        old_memory = ref(parameter.untyped_storage()), parameter.data_ptr()
        # What has kept the old insides, as a graph does, finds NaN and can leave no gradient.
        parameter.grad, parameter.data = None, parameter.new_full((1, 1), torch.nan).expand(parameter.shape)
        device = "cpu" if parameter.is_meta else parameter.device
        hollow = torch.empty(parameter.shape, dtype=parameter.dtype, device=device, layout=torch.sparse_coo)
        other = Tensor._make_subclass(Weight, hollow, dispatch_layout=True)  # type: ignore[call-arg]
        with torch._C.DisableTorchFunctionSubclass():
            for it in parameter, other:
                Tensor.register_hook(it.requires_grad_(), _refuse_training(table.name))  # type: ignore[no-untyped-call]
        parameter.__class__ = Weight
        torch._C._swap_tensor_impl(parameter, other)
        other.__class__ = nn.Parameter  # type: ignore[assignment]
        assert isinstance(parameter, Weight)
        parameter.table, parameter.is_small, parameter.owners = table, is_small, WeakSet()
        parameter.old_memory, parameter.snapshot = old_memory, Snapshot(table, hollow.shape[0])
        parameter.has_warned_of_old_memory, parameter.watched, parameter.old_insides = False, [], other
        parameter.recipe = _Recipe(table, tuple(hollow.shape), is_small)
        return parameter

    def give_back(self, rows: Tensor) -> nn.Parameter:
        """Makes this a plain parameter again. One that was on the ``meta`` device has to be replaced."""
        requires_grad, parameter = self.requires_grad, self
        self.old_insides.__class__ = Weight
        torch._C._swap_tensor_impl(self, self.old_insides)
        parameter.__class__ = nn.Parameter  # type: ignore[assignment]
        del self.table, self.is_small, self.owners, self.recipe, self.old_memory, self.snapshot
        del self.has_warned_of_old_memory, self.watched, self.old_insides
        vars(self).pop("followed_through", None)
        if parameter.is_meta:
            return nn.Parameter(rows, requires_grad)
        parameter._backward_hooks = OrderedDict()
        parameter.data = rows
        parameter.requires_grad_(requires_grad)
        return parameter

    def warn_of_old_memory(self) -> None:
        """Only warns, since the tensor may as well be one that nobody reads again."""
        if self.has_warned_of_old_memory or not self.old_memory[1] or self.old_memory[0]() is None:
            return
        self.has_warned_of_old_memory = True
        gc.collect()
        if self.old_memory[0]() is not None:
            warnings.warn(
                f"a tensor that shared its memory with the weight of the table {self.table.name!r} before "
                "convert is still there, such as weight.data, a state dict or the vectors given to "
                "from_pretrained. It keeps the old values while the rows are trained. If it should follow "
                "them, read the module's `weight` at each use. If not, delete it, or clone it.",
                RuntimeWarning,
                stacklevel=2,
            )

    def may_keep_rows(self) -> bool:
        """A model that is not trained here may well be watching another process's training."""
        return self.is_small and bool(self.owner()._gradients.has_optimizer)

    def read(self, *, may_reuse: bool = False) -> Tensor:
        """The rows as evaluation would see them, on the module's device and in its dtype."""
        self.owner()._before_lookup(training=False)
        is_reused = may_reuse and self.may_keep_rows()
        return self._as_weight(self.snapshot.take().copy() if is_reused else self.snapshot.read()[0])

    def read_and_look_beyond(self) -> tuple[Tensor, bool]:
        """As :meth:`read`, and whether the table also has rows from ``num_embeddings`` on."""
        table = self.table
        self.owner()._before_read(training=False)
        self.follow_padding()
        flush_before_read([table])
        # Counted before and after, since others may be adding or removing rows meanwhile.
        rows = table.client.table_stats(table.name)[0]
        values, versions = self.snapshot.read()
        found = np.count_nonzero(is_stored(versions))
        return self._as_weight(values), bool(found < rows and found < table.client.table_stats(table.name)[0])

    def follow_padding(self) -> None:
        """PyTorch returns the padding's row as it is, and many initialisers overwrite its zeros.

        A row that is zero, or is not stored, need not be looked up, unless a tied module trains it. Without
        an optimizer any one process may load that row, so the module then asks again before each lookup.
        """
        owners = list(self.owners)
        for owner in owners:
            if owner.padding_idx is None:
                continue
            values, versions = self.table.read([owner.padding_idx])
            is_trained = any(it.padding_idx != owner.padding_idx for it in owners)
            owner._has_unstored_padding = not (is_trained or is_stored(versions).any())
            is_zero = owner._has_unstored_padding or not (is_trained or values.any())
            if isinstance(owner, nn.Embedding) and is_zero != owner._pads_with_zeros:
                owner._pads_with_zeros = is_zero  # type: ignore[assignment]
                owner._calls.forget_upcoming()  # type: ignore[operator,union-attr]
        self.followed_through = self.table._opened

    def _as_weight(self, values: Values) -> Tensor:
        owner, rows = self.owner(), torch.from_numpy(values)
        for it in self.owners:
            if it.padding_idx is not None and it._takes_padding_for_zeros():
                rows[it.padding_idx] = 0
        return rows.to(owner.anchor.device, owner.anchor.dtype)

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __torch_function__(cls, function: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = name_of(function), kwargs or {}
        weight = next(it for it in tree_leaves((args, kwargs)) if isinstance(it, cls))
        if name in _OF_THE_ANCHOR:
            result = function(weight.owner().anchor, *args[1:], **kwargs)
            return weight if name == "requires_grad_" else result
        if name == "backward" and kwargs.get("inputs") is not None:
            inputs = _with_anchors(kwargs["inputs"])
            if not any(isinstance(it, cls) for it in tree_leaves((args, kwargs | {"inputs": None}))):
                return function(*args, **kwargs | {"inputs": inputs})
        if is_about_layout(name):
            args = tuple(it.old_insides if isinstance(it, cls) else it for it in args)
            with torch._C.DisableTorchFunctionSubclass():
                return function(*args, **kwargs)
        if name == "grad" and is_asked_by_the_compiler():  # It asks this of every tensor.
            return None
        if name in _OF_THE_GRADIENT:
            raise WeightError(
                f"the weight of the table {weight.table.name!r} has no gradient of its own. Give optimizers "
                "and clipping model.parameters() as they are after convert, or pass an older optimizer as "
                "`dense` to embank.torch.Optimizer. To freeze some rows, detach the module's output for "
                f"their ids. If another layer is tied to this weight, {_LEAVE_DENSE}."
            )
        return _call_on_copies(function, name, args, kwargs)

    @classmethod
    def __torch_dispatch__(cls, function: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        if function is torch.ops.prim.layout.default:
            return torch.strided
        return _call_on_copies(function, function.overloadpacket.__name__, args, kwargs or {})

    def __repr__(self) -> str:  # type: ignore[override]
        return f"Weight({self.table.name!r}, {tuple(self.shape)})"

    def __reduce_ex__(self, _protocol: Any) -> tuple[Any, ...]:
        raise WeightError(
            f"pickling the weight of the table {self.table.name!r} would not save its rows. Save "
            "weight.detach(), or use embank.torch.save. If a model keeps its weights in a list, have it "
            "keep their modules."
        )

    def __deepcopy__(self, memo: dict[int, Any]) -> Tensor:
        """Inside a model, it becomes the weight of the model's copy. On its own, it is a snapshot."""
        if memo:
            return _rebuild(self.table, tuple(self.shape), self.is_small)
        return nn.Parameter(self._copy().detach(), self.requires_grad)

    def owner(self) -> Any:
        for owner in self.owners:
            return owner
        raise WeightError(f"this weight of {self.table.name!r} has no module. Copy it with detach().clone().")

    def _copy(self) -> Tensor:
        if not self.is_small:
            raise WeightError(
                f"the table {self.table.name!r} is too large for its weight to be used as one tensor. Call "
                "the module with the ids that you need, and give the rows a weight_decay. To read all "
                "rows for evaluation, raise convert's `small_table_bytes`. To train or change the weight, "
                f"{_LEAVE_DENSE}."
            )
        with torch.inference_mode(False):  # Such a tensor would have no version to show a write.
            rows = self.read(may_reuse=True)
            if self.requires_grad:
                rows.requires_grad_().register_hook(_refuse_training(self.table.name))  # type: ignore[no-untyped-call]
        return rows


class _Recipe:
    """Is pickled with a module in place of its weight, and is unpickled as a weight."""

    def __init__(self, *arguments: Any) -> None:
        self._arguments = arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return _rebuild, self._arguments


class _View(Tensor):
    """A view of a copy of the rows, such as ``weight.data`` or ``weight[0]``. Writing to it would be lost."""

    table_name: str

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __torch_function__(cls, function: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return _call_on_copies(function, name_of(function), args, kwargs or {})

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.detach().clone().__reduce_ex__(protocol)  # type: ignore[no-untyped-call]

    def __deepcopy__(self, _memo: dict[int, Any]) -> Tensor:
        return self.detach().clone()


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _with_anchors(inputs: Any) -> Any:
    return tree_map(lambda it: it.owner().anchor if isinstance(it, Weight) else it, inputs)


def _see_inputs_of_backward() -> None:
    """In older versions, such as 2.6, ``backward(inputs=...)`` asks no subclass, and would skip the rows."""
    autograd: Any = torch.autograd
    code = getattr(inspect.unwrap(autograd.backward), "__code__", None)
    if code and "handle_torch_function" in code.co_names:
        return
    if hasattr(run := autograd._engine_run_backward, "is_embanks"):
        return

    def run_with_anchors(*args: Any, **kwargs: Any) -> Any:
        if len(args) > 4 and args[4]:  # The inputs.
            args = (*args[:4], _with_anchors(args[4]), *args[5:])
        return run(*args, **kwargs)

    autograd._engine_run_backward = torch.compiler.disable(run_with_anchors, recursive=False)  # type: ignore[no-untyped-call]
    autograd._engine_run_backward.is_embanks = True


def _call_on_copies(function: Any, name: str, args: Any, kwargs: dict[str, Any]) -> Any:
    """Calls ``function`` with the rows in place of each weight, and raises if it writes to them."""
    copies: dict[int, tuple[Tensor, str, int]] = {}

    def copy_of(it: Any) -> Any:
        if not isinstance(it, Weight | _View):
            return it
        if id(it) not in copies:
            rows, table = (it._copy(), it.table.name) if isinstance(it, Weight) else (it, it.table_name)
            with torch._C.DisableTorchFunctionSubclass():
                copies[id(it)] = rows, table, rows._version
        return copies[id(it)][0]

    def guard(result: Any) -> Any:
        for rows, table, _ in copies.values():
            if isinstance(result, np.ndarray) and name in ("numpy", "__array__"):
                result.flags.writeable = False
            elif type(result) is Tensor and not result.is_sparse and torch._C._is_alias_of(result, rows):  # type: ignore[attr-defined]
                result.__class__, result.table_name = _View, table  # type: ignore[attr-defined]
        return result

    first = args[0] if args else kwargs.get("tensor")  # That is how `nn.init` passes it.
    writes = name in ("data=", "__setitem__") or (name[-1] == "_" != name[-2] and name != "requires_grad_")
    if writes and isinstance(first, Weight | _View):
        raise cannot_write(first.table.name if isinstance(first, Weight) else first.table_name)
    args, kwargs = tree_map(copy_of, (args, kwargs))
    with torch._C.DisableTorchFunctionSubclass():
        result = args[0].detach() if name == "data" else function(*args, **kwargs)
        for rows, table, version in copies.values():
            if rows._version != version:
                raise cannot_write(table)
        return type(result)(map(guard, result)) if type(result) in (tuple, list) else guard(result)


def cannot_write(table: str) -> WeightError:
    return WeightError(
        f"the rows of the table {table!r} are on the cluster, and cannot be set through its weight. Set them "
        "before convert, or with load_state_dict. To start again, convert a new model with "
        'if_exists="replace", or go back to a plain model with embank.torch.revert. If training writes to '
        f"the weight, {_LEAVE_DENSE}."
    )


def _refuse_training(table: str) -> Callable[[Tensor], None]:
    def refuse(_gradient: Tensor) -> None:
        raise WeightError(
            f"the loss depends on the weight of the table {table!r} other than by a call of its module, as "
            "through a penalty, a tied layer or a score for every row. That gradient cannot reach the rows. "
            f"{MOVE_THE_PENALTY} Otherwise {_LEAVE_DENSE}."
        )

    return torch.utils.hooks.unserializable_hook(refuse)  # type: ignore[no-any-return,no-untyped-call]


def _rebuild(table: Table, shape: tuple[int, ...], is_small: bool) -> Weight:
    return Weight.take_over(nn.Parameter(torch.empty(1, 1).expand(shape)), table, is_small)
