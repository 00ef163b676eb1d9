"""A bank: the tables behind one parameter, and all that the layer knows about them."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cached_property
from typing import TYPE_CHECKING, Any
from weakref import WeakSet, ref

import numpy as np
import torch
from numpy.typing import NDArray

from embank import Batch, Error, Table, _native
from embank._batch import Values, Versions
from embank._packed import Packed, Tables
from embank.torch._errors import WeightError
from embank.torch._tracing import backward_pass
from embank.torch.ranks._job import Membership, flush_before_read
from embank.torch.tensors._record import BankRecord
from embank.torch.tensors._snapshot import Snapshot

if TYPE_CHECKING:
    from torch import Tensor

    from embank.torch.ranks._reducer import Reducer
    from embank.torch.tensors._gradient import Sparse
    from embank.torch.tensors._trainer import Trainer

UNBOUNDED = 2**40
"""The height of the weight of a table that has no ``num_embeddings``."""


class BankModule(torch.nn.Module):
    """What banks and loads need of a module that looks rows up. ``TableModule`` does the lookups."""

    _pads_with_zeros = True
    """If not, ``padding_idx`` is looked up like any other id."""
    _has_unstored_padding = False
    """Whether the padding has no stored row, and so counts as zeros.

    Any update would store it, with the values of the table's ``init``.
    """

    tables: tuple[Table, ...]
    padding_idx: int | None = None
    _banks: list[Bank]
    _names: list[str]
    """The name of each bank's parameter."""
    _table_names: list[str]

    def _follow_padding(self, only_if_unsure: bool = False) -> None:
        """Called when the table may have got other rows than this module has seen."""

    def _takes_padding_for_zeros(self) -> bool:
        return True

    def _padding(self) -> int | None:
        """The id that gives zeros, and is not looked up."""
        return self.padding_idx if self._pads_with_zeros else None

    def _follow_weights(self) -> None:
        """Called when a weight has got another type or device, or DDP has wrapped the module."""
        raise NotImplementedError

    def _forget_fetched_rows(self) -> None:
        """Called when rows that were fetched for later calls have become out of date, or have been saved."""
        raise NotImplementedError


class Bank:
    """One table, or all those of one width in a collection. Tied modules share a bank."""

    def __init__(
        self,
        tables: Sequence[Table],
        height: int = UNBOUNDED,
        is_small: bool = False,
        steps_all_rows: bool = False,
    ) -> None:
        self.tables, self.names, self.client = tuple(tables), [it.name for it in tables], tables[0].client
        self.height, self.shape = height, (height, tables[0].dim)
        self.is_small = is_small
        """Whether the rows up to ``height`` may be read as one matrix."""
        self.steps_all_rows = steps_all_rows
        self.weight: Callable[[], Any] = _nothing
        """A weak reference to the parameter."""
        self.modules: WeakSet[BankModule] = WeakSet()
        self.snapshot, self.saved = Snapshot(tables[0], height), BankRecord()
        self.is_copy = False
        """Whether it belongs to a deep copy that shares the original's rows."""
        self.is_superseded = False
        """Whether a later ``convert`` has given its table to another model."""
        self.trains_padding = False
        """Whether a gradient has been written as a whole matrix, and so may have moved a padding's row."""
        self.era = 0
        """Rises whenever the dense weights in an uncopied state dict may stop following the model."""

        self.trainer: Trainer | None = None
        """The state that the bank's latest ``Optimizer`` shares with its gradients."""
        self.first_step = 0
        """Where the next job begins. A restore may come before the optimizer is made."""
        self.steps = 0
        """How many steps its optimizers have taken, with or without a gradient for it.

        A resume continues the save's count.
        """
        self.holder: Callable[[], Any] = _nothing
        """A weak reference to the separate dense optimizer that has the weight, once it has stepped."""
        self.due: Sparse | None = None
        """The gradient that this optimizer has set aside for the rows' step."""
        self.pushed: Callable[[], Sparse | None] | None = None
        """A weak reference to the gradient that the rows have stepped on ahead of that optimizer."""
        self.unscaled_with: Tensor | None = None
        """The verdict with which a ``GradScaler`` has unscaled this step's gradient for one optimizer."""
        self._trained_in: Callable[[], object] = _nothing
        """A weak reference to the job or client whose cache knows that the tables are trained."""
        self.is_cleared_too_soon = False
        """Whether the loop has cleared a pushed gradient since the rows' last step."""
        self.steps_missed, self.last_gradient_at = 0, -1

        self.signal: Tensor | None = None
        """The parameter that DDP averages in place of the weight: see ``_ddp.py``."""
        self.reducer: Reducer | None = None
        self.latest_pass = -1
        """The backward pass that has last computed a gradient for it."""
        self.is_under_fsdp = False

    @property
    def membership(self) -> Membership | None:
        """This rank's place in the job that trains the tables, if there are several ranks."""
        return self.trainer.membership if self.trainer else None

    @cached_property
    def packer(self) -> Tables:
        """The tables as the native calls take them."""
        return Tables(self.tables)

    @cached_property
    def no_ids(self) -> Packed:
        return Packed.of(self.packer, [Batch(np.empty(0, np.int64))] * len(self.tables))

    def flush(self) -> None:
        flush_before_read(self.tables)

    def begin_training(self) -> None:
        """Has expiry wait for the tables' lookups already before their first step in the present cache."""
        owner = (self.client._jobs and self.tables[0].job) or self.client
        if owner is not self._trained_in():
            self._trained_in = ref(owner)
            self.hold_expiry()

    def hold_expiry(self, has_read_rows: bool = False) -> None:
        """Does what a lookup does for expiry, for a gradient that comes from none."""
        if self.trainer and (weight := self.weight()) is not None and weight.requires_grad:
            with suppress(Error):  # The step raises it, where the loop can ride it out.
                _native.hold_expiry([it._open() for it in self.tables], has_read_rows)

    def before_use(self) -> None:
        if self.is_superseded:
            raise WeightError(
                f"a later convert or Rows has given the table {self.names[0]!r} to another model. To use "
                "both models, give each its own `prefix`. If they are meant to share their rows, convert the "
                "second inside `with embank.torch.accept_current_rows():`."
            )

    def may_keep_rows(self) -> bool:
        """Whether evaluation may reuse a snapshot of the rows.

        A model that is not trained in this process may be watching another process's training, and so must
        read afresh.
        """
        return self.is_small and self.trainer is not None

    def matrix(self, ids: NDArray[np.int64] | None = None) -> Values:
        """A copy of a small table's rows, or of some, as evaluation would see them."""
        self.before_use()
        self.saved.before_lookup(self)
        for module in self.modules:
            module._follow_padding(only_if_unsure=True)
        if self.may_keep_rows():
            values = self.snapshot.take().copy() if ids is None else self.snapshot.take()[ids]
        else:
            values = self.snapshot.read(ids)[0]
        if torch.is_grad_enabled():
            self.hold_expiry(has_read_rows=True)
        return self._with_padding(values, ids)

    def read(self) -> tuple[Values, bool]:
        """A small table's rows, read afresh, and whether it also has rows from ``height`` on."""
        self.before_use()
        self.flush()
        for module in self.modules:
            module._follow_padding()
        # Counted before and after, since others may be adding or removing rows meanwhile.
        rows = self.client.table_stats(self.names[0])[0]
        values, versions = self.snapshot.read()
        found = np.count_nonzero(is_stored(versions))
        has_rows_beyond = found < rows and found < self.client.table_stats(self.names[0])[0]
        return self._with_padding(values), bool(has_rows_beyond)

    def rows_changed(self) -> None:
        """After a load or a restore, which outdates whatever the modules have read."""
        self.snapshot.drop()
        for module in self.modules:
            module._forget_fetched_rows()
            module._follow_padding()

    def before_gradient_changes(self, source: Sparse | None) -> None:
        """Raises if ``source`` is the weight's own gradient, and DDP is busy with the dense ones."""
        if self.reducer is None or (now := backward_pass()) is None or (weight := self.weight()) is None:
            return
        if source is getattr(weight.grad, "source", None):
            self.reducer.refuse_change(weight, has_arrived=now == self.latest_pass)

    def drop_signal(self) -> None:
        """Clears the signal's gradient, which belongs with the weight's gradient that is being cleared."""
        if self.signal is not None:
            self.signal.grad = None

    def drop_gradient(self) -> None:
        self.due = self.pushed = self.unscaled_with = None
        if (weight := self.weight()) is not None:
            weight.grad = None

    def __reduce__(self) -> tuple[Any, ...]:
        return Bank, self._settings(), {"saved": self.saved.for_pickle(self)}

    def __deepcopy__(self, _memo: dict[int, Any]) -> Bank:
        twin = Bank(*self._settings())
        twin.is_copy = True
        return twin

    def _settings(self) -> tuple[Sequence[Table], int, bool, bool]:
        return self.tables, self.height, self.is_small, self.steps_all_rows

    def _with_padding(self, values: Values, ids: NDArray[np.int64] | None = None) -> Values:
        for module in self.modules:
            if module.padding_idx is not None and module._takes_padding_for_zeros():
                values[module.padding_idx if ids is None else ids == module.padding_idx] = 0
        return values


def is_stored(versions: Versions) -> NDArray[np.bool_]:
    """Which of the ids that were read with these versions have a row."""
    stored: NDArray[np.bool_] = versions % 2**36 != 0
    return stored


def _nothing() -> None:
    return None
