"""Turns an ``nn.Embedding`` or ``nn.EmbeddingBag`` into embank's module where it stands, and back.

The module stays the same object, and an instance of PyTorch's class. A list that has kept it therefore looks
up the live rows, and code that finds embeddings by ``isinstance`` does not pass it by.
"""

from __future__ import annotations

import copy
import gc
import os
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, TypeVar
from weakref import WeakKeyDictionary, ref

import torch
from torch import Tensor, nn

from embank.torch._errors import RowsMismatch, WeightError, is_accepting
from embank.torch.modules._guess import FetchTogether
from embank.torch.modules._modules import Embedding, EmbeddingBag
from embank.torch.modules._table_module import MODULES, TableModule, table_modules
from embank.torch.state._gate import require_delivered
from embank.torch.state._loading import remove_load_hooks
from embank.torch.state._state_dict import follow_reverted
from embank.torch.tensors._bank import Bank, is_stored
from embank.torch.tensors._hollow import Hollow
from embank.torch.tensors._lookup import Call
from embank.torch.tensors._weight import Weight, cannot_write, new_weight

M = TypeVar("M", bound=nn.Module)
Plain = nn.Embedding | nn.EmbeddingBag

_OLD_MEMORY: WeakKeyDictionary[Bank, tuple[Callable[[], object], int]] = WeakKeyDictionary()
"""The storage that held a table's rows, which lives on if another tensor shares it, and their address."""


class Converted(TableModule):
    """What a converted module has beyond one made from a table. ``num_embeddings`` limits nothing."""

    _has_imported_rows: bool
    _options: tuple[object, ...]
    _plain_class: type[nn.Module]
    _plain_attributes: set[str]
    _follows_padding = _names_its_tables = True
    _followed_through: object = None
    """The table's handle when the padding was last looked at. Reopening the table gives it another."""
    _has_checked_memory = False

    def reset_parameters(self) -> None:
        if self._has_imported_rows:
            raise cannot_write(self._banks[0])
        super().reset_parameters()

    def __getstate__(self) -> dict[str, Any]:
        return super().__getstate__() | {"_followed_through": None}

    def __deepcopy__(self, memo: dict[int, Any]) -> nn.Module:
        """A small table's copy is PyTorch's own module, with rows of its own."""
        if is_accepting() or isinstance(copy.deepcopy(self._weights()["weight"], memo), Hollow):
            return super().__deepcopy__(memo)
        twin = memo[id(self)] = self._plain_class.__new__(self._plain_class)
        vars(twin).update(copy.deepcopy(self._plain_state(), memo))
        return twin

    def _plain_state(self) -> dict[str, Any]:
        return {key: it for key, it in vars(self).items() if key in self._plain_attributes}

    def _fetch(self, call: Call, training: bool) -> None:
        [bank] = self._banks
        if not training and bank.may_keep_rows() and (kept := bank.snapshot.serve(call.packs[0])) is not None:
            call.rows = [kept]
        else:
            super()._fetch(call, training)

    def _before_lookup(self, training: bool) -> None:
        [bank] = self._banks
        if training:
            bank.snapshot.drop()  # It is about to be out of date, and takes memory.
            if not self._has_checked_memory and bank.trainer and bank.weight().requires_grad:
                self._warn_of_old_memory()
        if _options_of(self) != self._options:
            raise WeightError(
                f"padding_idx, max_norm or scale_grad_by_freq of the table {bank.names[0]!r} was changed. "
                "Set it before convert."
            )
        if self.padding_idx is not None:
            self._follow_padding(only_if_unsure=True)

    def _takes_padding_for_zeros(self) -> bool:
        """Whether ``weight`` shows zeros in the padding's row. A bag never looks that row up."""
        return self._pads_with_zeros if isinstance(self, nn.Embedding) else self._has_unstored_padding

    def _follow_padding(self, only_if_unsure: bool = False) -> None:
        """PyTorch returns the padding's row as it is, and many initialisers overwrite its zeros.

        A row that is zero, or is not stored, need not be looked up, unless a tied module trains it. Without
        an optimizer any one process may load that row, so the module then asks again before each lookup.
        """
        if self.padding_idx is None:
            return
        [bank], [table] = self._banks, self.tables
        if only_if_unsure:
            may_be_loaded = not bank.trainer and (bank.is_small or not self._has_unstored_padding)
            is_unsure = may_be_loaded or self._followed_through is not table._opened
            if not (is_unsure and self._takes_padding_for_zeros()):
                return
        values, versions = table.read([self.padding_idx])
        is_trained = bank.trains_padding or any(it.padding_idx != self.padding_idx for it in bank.modules)
        self._has_unstored_padding = not (is_trained or is_stored(versions).any())
        is_zero = self._has_unstored_padding or not (is_trained or values.any())
        if isinstance(self, nn.Embedding):
            self._pads_with_zeros = is_zero
        self._followed_through = table._opened

    def _warn_of_old_memory(self) -> None:
        """Warns if a tensor still shares the weight's memory from before ``convert``.

        It is no error, since the program may never read that tensor again.
        """
        for module in self._banks[0].modules:
            vars(module)["_has_checked_memory"] = True
        if _old_address(self._banks[0]):
            gc.collect()
        if _old_address(self._banks[0]):
            warnings.warn(
                f"a tensor that shared its memory with the weight of the table {self.tables[0].name!r} "
                "before convert is still there, such as weight.data, a state dict or the vectors given to "
                "from_pretrained. It keeps the old values while the rows are trained. If it should follow "
                "them, read the module's `weight` at each use. If not, delete it, or clone it.",
                RuntimeWarning,
                stacklevel=2,
            )


class ConvertedEmbedding(Converted, Embedding, nn.Embedding):  # type: ignore[override]
    pass


class ConvertedEmbeddingBag(Converted, EmbeddingBag, nn.EmbeddingBag):  # type: ignore[override]
    pass


def convert_in_place(modules: Sequence[Plain], bank: Bank, device: torch.device) -> None:
    """Makes ``modules``, which share one weight, look the bank up. ``device`` replaces ``meta``.

    The weight stays the object that it was too, so an optimizer or a list that has it follows along.
    """
    parameter: Any = modules[0].weight
    is_meta = parameter.is_meta
    _OLD_MEMORY[bank] = ref(parameter.untyped_storage()), parameter.data_ptr()
    place = device if is_meta else parameter.device
    _swap(parameter, old := new_weight(bank, parameter.dtype, place, parameter.requires_grad))
    bank.weight = ref(parameter)
    # An autograd graph from before `convert` still has the old tensor. It now finds NaN there, and its
    # backward pass raises.
    old.data = old.new_full((1, 1), torch.nan).expand(old.shape)
    old.requires_grad_().register_hook(_refuse_old_graph)  # type: ignore[no-untyped-call]
    for plain in modules:
        ours = {"_plain_class": type(plain), "_plain_attributes": set(vars(plain))}
        vars(plain).update(ours, _has_imported_rows=not is_meta, _options=_options_of(plain))
        vars(plain)["__module__"] = type(plain).__module__  # By this, `torch.fx` knows what not to trace.
        plain.__class__ = ConvertedEmbedding if isinstance(plain, nn.Embedding) else ConvertedEmbeddingBag
        assert isinstance(plain, Converted)
        plain._adopt({"weight": parameter})
    bank.rows_changed()


def _swap(kept: Any, new: Any) -> None:
    """As ``torch.utils.swap_tensors``, which refuses a tensor that an old graph still refers to."""
    kept.grad = kept._backward_hooks = kept._post_accumulate_grad_hooks = None  # Or no later hook would run.
    for key in "source", "_is_param", "_converts_gradients":
        if key in vars(kept):
            vars(new)[key] = vars(kept).pop(key)
        elif key in vars(new):
            vars(kept)[key] = vars(new).pop(key)
    kept.__class__, new.__class__ = new.__class__, kept.__class__
    torch._C._swap_tensor_impl(kept, new)


def _refuse_old_graph(_gradient: Tensor) -> None:
    raise WeightError("this loss was computed before convert, so its gradient cannot reach the rows")


def _old_address(bank: Bank) -> int:
    """Where the rows were before ``convert``, if a tensor still has that memory, and otherwise 0."""
    storage, address = _OLD_MEMORY.get(bank, (lambda: None, 0))
    return address if storage() is not None else 0


def _options_of(module: Any) -> tuple[object, ...]:
    return module.padding_idx, module.max_norm, module.scale_grad_by_freq


def revert(model: M) -> M:
    """Undoes :func:`convert`: the model gets PyTorch's own modules back, with the trained rows in them.

    It reads the rows from 0 to each module's ``num_embeddings``, which must fit in memory. On several ranks,
    have all of them call :meth:`Optimizer.drain` first. The tables stay on the cluster. Their optimizer's
    state does not come along, so make new optimizers to train on.

    Args:
        model: It is changed in place, and returned. Unwrap it from DDP first.

    Raises:
        ValueError: A module was not made by :func:`convert`, or is tied to one outside ``model``, or the
            weights would not fit in this machine's memory. Nothing has changed.
        RowsMismatch: A table has rows beyond ``num_embeddings``. Nothing has changed. Inside
            :func:`accept_current_rows` they are left behind.

    Example::

        torch.save(embank.torch.revert(model).state_dict(), "model.pt")
    """
    everything = table_modules(model)
    modules = [it for it in everything if isinstance(it, Converted)]
    for module in everything:
        if not isinstance(module, Converted) or not set(module._banks[0].modules) <= set(modules):
            raise ValueError(
                f"the module of {module._table_names} was not made by convert, or is tied to one outside "
                "this model. Use Client.export or table.read(ids) for its rows."
            )
    require_delivered([it._banks[0].tables[0] for it in modules])
    found = _read_whole(list(dict.fromkeys(it._banks[0] for it in modules)))
    if (names := [it.names[0] for it, (_, is_beyond) in found.items() if is_beyond]) and not is_accepting():
        raise RowsMismatch(
            f"the tables {names} have rows beyond num_embeddings, which PyTorch's modules cannot hold. Use "
            "Client.export for them. To leave them behind, revert inside "
            "`with embank.torch.accept_current_rows():`."
        )
    for bank, (values, _) in found.items():
        weight = bank.weight()
        rows = torch.from_numpy(values).to(weight.device, weight.dtype)
        _swap(weight, nn.Parameter(rows, weight.requires_grad))
        follow_reverted(bank, rows)
        bank.weight = lambda: None
        bank.modules.clear()
        bank.era += 1
    for module in modules:
        del MODULES[module._key]
        module.__dict__, module.__class__ = module._plain_state(), module._plain_class  # type: ignore[assignment]
    for parent in model.modules():
        FetchTogether.detach(parent)
    remove_load_hooks(model)
    return model


def _read_whole(banks: list[Bank]) -> dict[Bank, tuple[Any, bool]]:
    """Linux may grant more memory than it has, and then kills the process. So the size is checked first."""
    # Reading a row also takes its id and its version.
    sizes = {it: it.height * (4 * it.shape[1] + 16) for it in banks}
    if sum(sizes.values()) <= os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"):
        with suppress(MemoryError):
            return {it: it.read() for it in banks}
    largest = max(banks, key=sizes.__getitem__)
    raise ValueError(
        f"revert needs {sum(sizes.values()) / 2**30:,.1f} GiB, which this process cannot have: PyTorch's "
        f"module for {largest.names[0]!r} would hold all its {largest.height:,} rows, used or not. Publish "
        "the model, and use embank.torch.load_version and embank.torch.export."
    )


def refuse_dead_copies(model: nn.Module) -> None:
    """Finds a tie through ``nn.Parameter(weight)`` that ``convert`` did not see, being given only a part."""
    banks = [it.source.bank for it in model.parameters() if isinstance(it, Weight)]
    old = {address: it.names[0] for it in banks if (address := _old_address(it))}
    for name, parameter in model.named_parameters() if old else ():
        if type(parameter) is nn.Parameter and parameter.requires_grad and parameter.data_ptr() in old:
            raise WeightError(
                f"{name!r} shared its memory with the weight of the table {old[parameter.data_ptr()]!r}, "
                "and would train apart from the rows. Clone it before convert, or leave that table dense "
                "with `include`."
            )
