"""Tensors that have a table's shape, and no memory.

No kernel can reach their values, so every operation on one comes to ``__torch_dispatch__``, whoever calls it
and whenever. ``_rules.py`` decides there what becomes of it.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any, ClassVar, TypeVar

import numpy as np
import torch
from torch import Tensor

from embank.torch import _patches
from embank.torch._errors import LEAVE_IT_OUT, WeightError

H = TypeVar("H", bound="Hollow")

_DETACH = torch.ops.aten.detach.default
_make: Any = Tensor._make_wrapper_subclass
_forbid_memory = torch._C._set_throw_on_mutable_data_ptr  # For native code that asks, as DLPack's does.


class Hollow(Tensor):
    """Its ``source`` has the value, and is shared by all its aliases.

    A source has ``names``, gives all its values by ``whole(like, what)``, and allows a write by returning
    from ``before_write()``. Either may raise.
    """

    source: Any
    is_from_view = False
    """Whether ``view()`` or ``view_as()`` has made this tensor."""
    dispatch: ClassVar[Callable[..., Any]]
    """``state/_rules.py`` sets this, since the rules need most of the layer."""

    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __torch_dispatch__(cls, op: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if op is _DETACH:  # Autograd does this to every gradient that it stores.
            return args[0].alias(args[0].shape)
        return Hollow.dispatch(op, args, kwargs or {})

    @classmethod
    def of(cls: type[H], source: Any, shape: Sequence[int], dtype: torch.dtype, device: Any = "cpu") -> H:
        made: H = _make(cls, shape, None, None, None, dtype, torch.strided, device)
        _forbid_memory(made)
        made.source = source
        return made

    def alias(self, shape: Sequence[int]) -> Hollow:
        """All the same numbers, in another shape."""
        if torch.is_inference_mode_enabled() and not self.is_inference():
            with torch.inference_mode(False):
                return self.alias(shape)
        return self.of(self.source, shape, self.dtype, self.device)

    def copy(self, dtype: torch.dtype, device: torch.device) -> Any:
        """The rule for ``clone`` and ``to``, if there is one."""
        return NotImplemented

    def assign(self, given: Tensor) -> Any:
        """The rule for ``copy_``, if there is one."""
        return NotImplemented

    def part_of(self, whole: Tensor) -> Tensor:
        """What this tensor is, given its source's matrix."""
        return whole.view(self.shape)

    def source_dtype(self) -> torch.dtype:
        return self.dtype

    def plain(self) -> Tensor:
        return self.part_of(self.source.whole(self, "reading"))

    # PyTorch's own versions of the following go to a tensor's memory without asking the dispatcher.

    def numpy(self, *, force: bool = False) -> Any:
        array = self.plain().numpy(force=force)
        array.flags.writeable = False
        return array

    def tolist(self) -> Any:
        return self.plain().tolist()

    def data_ptr(self) -> int:
        raise WeightError(f"{self!r} has no memory. Take a copy with clone(). {LEAVE_IT_OUT}")

    def __dlpack__(self, *_args: Any, **_options: Any) -> Any:
        return Hollow.data_ptr(self)

    def untyped_storage(self) -> Any:
        return torch.UntypedStorage(0)  # type: ignore[no-untyped-call]

    def share_memory_(self) -> Hollow:
        return self

    def __repr__(self, *, tensor_contents: Any = None) -> str:  # type: ignore[override]
        return f"{type(self).__name__}({self.source.names}, size={tuple(self.shape)})"

    def _set_data(self, value: Tensor) -> None:
        raise WeightError(f"{self!r} has no memory that could be replaced. Use copy_(). {LEAVE_IT_OUT}")

    data = property(Tensor.data.__get__, lambda self, value: self._set_data(value))  # type: ignore[attr-defined]


class View(Hollow):
    """A slice or a transpose. A write to it goes to its source, or raises."""

    _select: Callable[[Tensor], Tensor]
    _source_dtype: torch.dtype

    @staticmethod
    def over(base: Hollow, like: Tensor, select: Callable[[Tensor], Tensor]) -> View:
        """It has the layout of ``like``, and is what ``select`` takes from the source's matrix."""
        layout = like.shape, like.stride(), like.storage_offset()
        with torch.inference_mode(base.is_inference()):
            view: View = _make(View, *layout, dtype=like.dtype, device=base.device)
        _forbid_memory(view)
        view.source, view._select, view._source_dtype = base.source, select, base.source_dtype()
        return view

    def alias(self, shape: Sequence[int]) -> Hollow:
        return View.over(self, self, self._select)

    def part_of(self, whole: Tensor) -> Tensor:
        return self._select(whole)

    def source_dtype(self) -> torch.dtype:
        return self._source_dtype

    def plain(self) -> Tensor:
        """A loop over a weight's rows must not read the whole table for each."""
        if not (
            hasattr(self.source, "reads_single_rows") and self.numel() and self.dtype == self._source_dtype
        ):
            return super().plain()
        width, layout = self.source.bank.shape[1], (self.shape, self.stride())
        first, offset = divmod(self.storage_offset(), width)
        reach = offset + sum((size - 1) * stride for size, stride in zip(*layout, strict=True))
        if (end := first + reach // width + 1) > self.source.bank.height:
            return super().plain()
        rows: Tensor = self.source.whole(self, "reading", np.arange(first, end))
        return rows.as_strided(*layout, offset)

    def __deepcopy__(self, _memo: dict[int, Any]) -> Tensor:
        return self.plain().clone()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.plain().clone().__reduce_ex__(protocol)  # type: ignore[no-untyped-call]


def _may_share_memory(one: Tensor, other: Tensor) -> Any:
    """``other.data = weight`` asks only this, and would leave ``other`` with a null pointer."""
    if isinstance(one, Hollow) or isinstance(other, Hollow):
        return type(one) is type(other)
    return torch.ops.aten._has_compatible_shallow_copy_type.default.decompose(one, other)


_patches.replace_shallow_copy_check(_may_share_memory)
