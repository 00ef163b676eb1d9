"""What state dicts, loads and optimizers have to remember about one weight."""

from __future__ import annotations

import warnings
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from torch import Tensor

from embank.torch._errors import is_accepting
from embank.torch.tensors._moments import is_at, moments_of

if TYPE_CHECKING:
    from embank.torch.tensors._bank import Bank


@dataclass
class BankRecord:
    awaited: Tensor | None = None
    """A value that was copied into a state dict's entry, and that the table can get only by a restore."""
    check: Callable[[Bank], None] | None = None
    """A check that has to pass before the rows are used again."""
    before_cut: Callable[[], None] | None = None
    """Raises if the rows do not belong with what the model has loaded, before each save or version."""
    state: object = None
    """Stands for the rows' optimizer state. The first step makes one, and each reset another."""
    was_loaded: bool = False
    """Whether a load has changed rows since a dense optimizer last stepped."""
    has_stale_state: bool = False
    """Whether a load has replaced rows that were trained before this weight was made."""
    of_earlier_run: set[str] = field(default_factory=set)
    """Tables that were trained before this weight was made, and whose rows nothing has asked for."""
    was_trainable: bool = False
    """Whether it was not frozen when an optimizer was made. Unlike gradients, that is alike on all ranks."""
    array: Callable[[], object] | None = None
    """A weak reference to the latest NumPy array of the weight, until the next step."""

    def __setstate__(self, state: dict[str, object]) -> None:
        """An earlier release's pickle lacks some fields."""
        vars(self).update(vars(BankRecord()), **state)

    def note_load(self, bank: Bank) -> None:
        self.awaited = self.check = None
        self.of_earlier_run.difference_update(bank.names)

    def before_lookup(self, bank: Bank) -> None:
        if self.check:
            if not is_accepting():
                self.check(bank)
            self.check = self.awaited = None

    def warn_of_array(self, bank: Bank) -> None:
        """Warns if the program still has an array from ``numpy()``. In PyTorch that would follow training."""
        array, self.array = self.array, None
        if array and array() is not None:
            warnings.warn(
                f"an array from numpy() keeps the rows that {bank.names} had then, while those of dense "
                "weights follow training. Copy the arrays, or take them again after each step.",
                RuntimeWarning,
                stacklevel=2,
            )

    def for_pickle(self, bank: Bank) -> BankRecord:
        return BankRecord(
            self.awaited,
            self.check or partial(_warn_if_moved, moments_of(bank.tables)),
            of_earlier_run=self.of_earlier_run,
        )


def _warn_if_moved(pickled: list[str], bank: Bank) -> None:
    """Warns if an unpickled model finds other rows than it was pickled with.

    It is no error, since a model that is sent to several workers is meant to share its rows.
    """
    if not all(map(is_at, bank.tables, pickled, moments_of(bank.tables))):
        warnings.warn(
            f"a pickled model does not hold the rows of {bank.names}, and this one finds other rows there "
            "than it was pickled with. Keep a model with state_dict() or embank.torch.save.",
            RuntimeWarning,
            stacklevel=2,
        )
