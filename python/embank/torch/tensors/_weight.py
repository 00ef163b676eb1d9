"""A table's parameter: a tensor whose value is the rows on the cluster."""

from __future__ import annotations

import copy
import threading
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary, finalize, ref

import torch
from torch import Tensor, nn

from embank.torch._errors import LEAVE_IT_OUT, RowsMismatch, WeightError, is_accepting
from embank.torch._tracing import backward_pass, is_in_backward
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._gradient import Rows, as_rows, note_clearing, too_large
from embank.torch.tensors._hollow import Hollow
from embank.torch.tensors._moment_tensor import Named
from embank.torch.tensors._trainer import note_gradient
from embank.torch.tensors._unused import unless_unused
from embank.torch.tensors._visit import moments_to_save

_store_gradient = Tensor.grad.__set__  # type: ignore[union-attr]


class Live:
    """The value of a :class:`Weight`: the rows as they are whenever they are read.

    That of a state dict's entry holds only for the ``era`` in which the state dict was taken.
    """

    last: Tensor | None = None
    """An alias's own value, once its model has lost the table to a close, a revert or a later convert."""

    reads_single_rows = True

    def __init__(self, bank: Bank, era: int | None = None) -> None:
        self.bank, self.names, self.era = bank, bank.names, era

    def check_era(self) -> None:
        if self.last is None and self.era not in (None, self.bank.era):
            raise RowsMismatch(
                f"this state dict was not copied. It follows the rows of {self.names}, but may no longer "
                "follow the dense weights, as after to() or under FSDP2. To keep a model, take "
                "copy.deepcopy(model.state_dict())."
            )

    def whole(self, like: Hollow, what: str, ids: Any = None) -> Tensor:
        """With ``ids``, only those rows."""
        self.check_era()
        if self.last is not None:
            last = self.last.plain() if isinstance(self.last, Hollow) else self.last
            return last.clone() if ids is None else last[ids]
        if not self.bank.is_small:
            raise too_large(what, self.bank)
        if (weight := self.bank.weight()) is not None:
            weight.expect_dense_gradient()
        return torch.from_numpy(self.bank.matrix(ids)).to(like.device, like.source_dtype())

    def before_write(self) -> None:
        raise cannot_write(self.bank)

    def __deepcopy__(self, _memo: dict[int, Any]) -> Any:
        if self.last is not None:
            return getattr(self.last, "source", None)
        return Named(dict(zip(self.names, moments_to_save(self.bank.tables), strict=True)))


ALIASES: WeakKeyDictionary[Live, tuple[torch.dtype, torch.device]] = WeakKeyDictionary()
"""The values of the weights' aliases, such as state dicts' entries, that a script may be keeping."""


class Weight(Hollow):
    """A table's parameter, or an alias of it such as a state dict's entry. A copy of it is a snapshot."""

    source: Live
    _converts_gradients = False

    def alias(self, shape: Sequence[int]) -> Hollow:
        alias = super().alias(shape)
        if alias.source is self.source and self is self.source.bank.weight():
            alias.source = Live(self.source.bank)
            ALIASES[alias.source] = self.dtype, self.device
        return alias

    def expect_dense_gradient(self) -> None:
        """Once the weight has been read as a matrix, a gradient may come back as one."""
        if self.requires_grad and not self._converts_gradients:
            self._converts_gradients = True
            hook = torch.utils.hooks.unserializable_hook(partial(_on_gradient, ref(self)))  # type: ignore[no-untyped-call]
            self.register_hook(hook)

    def register_hook(self, hook: Any) -> Any:
        return super().register_hook(unless_unused(hook))  # type: ignore[no-untyped-call]

    def register_post_accumulate_grad_hook(self, hook: Any) -> Any:
        """Likewise only in a pass that has brought a gradient. Several threads may each be in one."""
        latest = threading.local()

        def call(weight: Tensor) -> Any:
            return hook(weight) if getattr(latest, "number", -1) == backward_pass() else None

        handle = super().register_post_accumulate_grad_hook(call)  # type: ignore[no-untyped-call]
        finalize(call, self.register_hook(lambda _: setattr(latest, "number", backward_pass())).remove)
        return handle

    def numpy(self, *, force: bool = False) -> Any:
        array = super().numpy(force=force)
        self.source.bank.saved.array = ref(array)
        return array

    def data_ptr(self) -> int:
        is_named = not (isinstance(self, nn.Parameter) or self.source.bank.is_small)
        return int((self._snapshot() if is_named else self._memory()).data_ptr())

    def untyped_storage(self) -> Any:
        return self._memory().untyped_storage()

    def __deepcopy__(self, memo: dict[int, Any]) -> Tensor:
        if is_accepting() and isinstance(self, nn.Parameter):
            return new_weight(
                copy.deepcopy(self.source.bank, memo), self.dtype, self.device, self.requires_grad
            )
        return self._snapshot()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self._snapshot().__reduce_ex__(protocol)  # type: ignore[no-untyped-call]

    @property
    def _optimizer_classes(self) -> Any:
        """``apply_optimizer_in_backward`` of PyTorch and of TorchRec set this."""
        raise AttributeError("_optimizer_classes")

    @_optimizer_classes.setter
    def _optimizer_classes(self, _classes: Any) -> None:
        raise WeightError(
            f"apply_optimizer_in_backward cannot run on the servers that hold {self.source.names}. Give the "
            "rule to convert as `optimizer`, and use embank.torch.Optimizer(model, in_backward=True)."
        )

    def _snapshot(self) -> Tensor:
        rows = self.detach().clone()
        return nn.Parameter(rows, self.requires_grad) if isinstance(self, nn.Parameter) else rows

    def _memory(self) -> Any:
        """safetensors reads a state dict's memory, so it gets that of a copy."""
        if isinstance(self, nn.Parameter) or isinstance(rows := self._snapshot(), Hollow):
            return super()
        return vars(self).setdefault("_copy", rows).copy_(rows)

    def _set_data(self, value: Tensor) -> None:
        """In PyTorch this gives the parameter other memory, and aliases keep the old.

        Rows cannot do that. So they take only a copy of themselves, as from Lightning's ``ddp_spawn``, and
        earlier aliases then raise.
        """
        bank = self.source.bank
        if type(value) is Weight and value.source.bank is bank:
            value.source.check_era()
        elif not bank.is_copy:
            if not self._is_snapshot(value):
                raise cannot_write(bank)
            for alias in [it for it in ALIASES if it.bank is bank and it.era is None]:
                alias.era = bank.era
            bank.era += 1

    def _is_snapshot(self, value: Any) -> bool:
        now = self.detach().clone()
        if (type(value), value.dtype, value.device) != (type(now), now.dtype, now.device):
            return False
        return (
            value.source.moments == now.source.moments if isinstance(now, Hollow) else torch.equal(now, value)
        )

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _set_grad(self, value: Tensor | None) -> None:
        """``.grad`` is always ``Rows``, so that whatever is done to it comes to the dispatcher."""
        own, old = self.source.bank, self.grad
        is_own = own.weight() is self
        if own.reducer and is_own and old is not None and old is not value and is_in_backward():
            own.before_gradient_changes(getattr(old, "source", None))
        if value is not None and isinstance(value, Tensor) and value.shape == self.shape:
            if type(old) is Rows and old is not value and old.source.awaits_early_push():
                raise old.source.too_late()
            bank = value.source.bank if type(value) is Rows else self.source.bank
            if bank is not self.source.bank and getattr(bank.weight(), "grad", None) is value:
                raise WeightError(
                    f"{bank.names} and {self.source.names} cannot share a .grad. Assign a clone()."
                )
            given, value = value, as_rows(self, value)
            if value is not given and not given.is_inference():
                value.source.origin = ref(given if given._base is None else given._base), given._version
        if value is None and is_own:
            note_clearing(own, old.source if type(old) is Rows else None)
        _store_gradient(self, value)

    grad = property(Tensor.grad.__get__, _set_grad, lambda self: self._set_grad(None))  # type: ignore[union-attr]


def new_weight(bank: Bank, dtype: torch.dtype | None, device: Any, requires_grad: bool = True) -> Weight:
    """The bank's parameter, which is made unless a tied module has done so."""
    if (weight := bank.weight()) is None:
        like = torch.empty(0, dtype=dtype, device=device)
        with torch.inference_mode(False):
            weight = Weight.of(Live(bank), bank.shape, like.dtype, like.device).requires_grad_(requires_grad)
        vars(weight)["_is_param"], bank.weight = True, ref(weight)
    return weight  # type: ignore[no-any-return]


def cannot_write(bank: Bank) -> WeightError:
    return WeightError(
        f"the rows of {bank.names} are on the cluster, and cannot be set in this way. Only "
        "embank.torch.Optimizer trains them. Set them before convert, or all at once with load_state_dict() "
        'or copy_(). To start again, convert a new model with if_exists="replace". '
        f"{LEAVE_IT_OUT}"
    )


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _on_gradient(owner: Callable[[], Any], gradient: Tensor) -> Tensor:
    note_gradient(owner().source.bank)
    return as_rows(owner(), gradient)
