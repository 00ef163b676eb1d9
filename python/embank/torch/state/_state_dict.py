"""A state dict holds a table's weight itself. A copy of that holds the rows, or names their moment."""

from __future__ import annotations

import sys
import warnings
from collections.abc import Callable, Sequence
from weakref import WeakSet

import torch
from torch import Tensor

import embank
from embank.torch._callers import is_full_state_dict_wanted
from embank.torch._errors import WeightError, is_accepting
from embank.torch.state import _migration
from embank.torch.state._gate import require_delivered
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moment_tensor import MomentTensor, Named
from embank.torch.tensors._moments import REPLACED
from embank.torch.tensors._visit import current_visit, moments_to_save
from embank.torch.tensors._weight import ALIASES, Live, Weight


class Entry(Live):
    """The value of a state dict's entry. A write to it is a load."""

    load: Callable[[Bank, Tensor], None]
    """``_loading`` sets it."""

    def before_write(self) -> None:
        if not self.bank.is_small:
            super().before_write()

    def store(self, whole: Tensor) -> None:
        if self.last is None:
            Entry.load(self.bank, whole)
        else:
            self.last.copy_(whole)


_WARNED_OF: WeakSet[Bank] = WeakSet()


def entry_for(weight: Weight) -> Tensor:
    """An alias, as in PyTorch. It asks the servers nothing, and follows training."""
    bank = weight.source.bank
    if visit := current_visit():
        visit.banks[bank] = None
    if "torch.distributed.checkpoint" in sys.modules:
        expect_distributed_checkpoints()
        if is_full_state_dict_wanted():
            return snapshot(weight)
    entry = weight.alias(weight.shape)
    entry.source = Entry(bank, bank.era)
    ALIASES[entry.source] = weight.dtype, weight.device
    bank.client._before_close.add(keep_last_rows)
    return entry


def snapshot(weight: Weight) -> Tensor:
    """The rows if the weight covers them all, and otherwise their moment."""
    source, bank, visit = weight.source, weight.source.bank, current_visit()
    source.check_era()
    if source.last is not None:
        return source.last.clone()
    if visit and visit.moment_of:
        visit.banks[bank], visit.wants_rows = None, True
    elif bank.saved.awaited is not None:
        return bank.saved.awaited.to(weight.device, weight.dtype, copy=True)
    else:
        bank.saved.before_lookup(bank)
        if bank.is_small:
            require_delivered(bank.tables)
        if (rows := _rows_if_all(weight)) is not None:
            return rows
        _warn_of_size(bank)
    return name_rows(weight)


def name_rows(weight: Weight, moments: Sequence[str] | None = None) -> MomentTensor:
    bank = weight.source.bank
    named = Named(dict(zip(bank.names, moments or moments_to_save(bank.tables), strict=True)))
    return MomentTensor.of(named, bank.shape, weight.dtype, weight.device)


def blank_state(weight: Weight) -> MomentTensor:
    """What a dense optimizer gets as its state for a table. It can be saved and loaded, but not read."""
    return MomentTensor.of(Named({}), weight.shape, weight.dtype, weight.device)


def _rows_if_all(weight: Weight) -> Tensor | None:
    if not weight.source.bank.is_small:
        return None
    rows, has_rows_beyond = weight.source.bank.read()
    return None if has_rows_beyond else torch.from_numpy(rows).to(weight.device, weight.dtype)


def _warn_of_size(bank: Bank) -> None:
    """A converted model's script was written for copies that hold the rows, and would find out too late."""
    is_converted = any(isinstance(it, torch.nn.Embedding | torch.nn.EmbeddingBag) for it in bank.modules)
    if is_converted and bank not in _WARNED_OF and not is_accepting():
        _WARNED_OF.add(bank)
        problem, setting = "is too large", "convert's `small_table_bytes`"
        if bank.is_small:
            problem, setting = "has ids beyond num_embeddings, and so is too large", "num_embeddings"
        warnings.warn(
            f"the table {bank.names[0]!r} {problem} for a copy of its weight to hold its rows, so loading "
            "this copy will raise once they have been trained on. Keep the best model with "
            f"embank.torch.save, or raise {setting}.",
            RuntimeWarning,
            stacklevel=2,
        )


def keep_last_rows(client: embank.Client, ends: Callable[[Bank], bool] = lambda _: True) -> None:
    """Gives aliases a copy of their own, before their bank ``ends``. In PyTorch they keep the memory."""
    copies: dict[object, Tensor] = {}
    for source, form in list(ALIASES.items()):
        bank = source.bank
        is_live = source.last is None and source.era in (None, bank.era)
        if not (is_live and bank.client is client and ends(bank)) or bank.is_superseded or bank.saved.check:
            continue
        if (bank, form) not in copies:
            weight = Weight.of(source, bank.shape, *form)
            try:
                require_delivered(bank.tables if bank.is_small else ())
                copies[bank, form] = name_rows(weight) if (rows := _rows_if_all(weight)) is None else rows
            except embank.UpdatesLost:  # It is reported only once.
                raise
            except (WeightError, *REPLACED):
                continue
            except embank.Error:  # Using the aliases that are left then raises.
                return
        source.last = copies[bank, form]


def follow_reverted(bank: Bank, rows: Tensor) -> None:
    """Has aliases follow the plain parameter that their weight has become."""
    for source, form in list(ALIASES.items()):
        if source.bank is bank and source.era in (None, bank.era) and form == (rows.dtype, rows.device):
            source.last = rows


def expect_distributed_checkpoints() -> None:
    _migration.expect_old_distributed_checkpoints(_await_old_save)


def _await_old_save(entry: Tensor) -> None:
    if isinstance(entry, Weight):
        entry.copy_(name_rows(entry, [_migration.UNNAMED] * len(entry.source.names)))
