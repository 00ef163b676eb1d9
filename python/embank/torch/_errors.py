"""The layer's two errors, and the block in which a table's rows are taken as they are."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import embank

LEAVE_IT_OUT = "To handle only the other weights, take them from embank.torch.dense_parameters(model)."

_ACCEPTING = ContextVar("accepting", default=False)


class WeightError(embank.Error, RuntimeError):
    """What was asked of a table's weight or gradient cannot be done. The message says what to do instead."""

    __module__ = "embank.torch"


class RowsMismatch(embank.Error, RuntimeError):
    """A model's dense weights were to be loaded, but its table does not hold the rows that go with them."""

    __module__ = "embank.torch"


@contextmanager
def accept_current_rows() -> Iterator[None]:
    """Within this block, loads leave the rows alone, copies share them, and new optimizers keep their state.

    Use it to load the dense weights alone, or for a copy that is meant to share the live rows.

    Example::

        with embank.torch.accept_current_rows():
            model.load_state_dict(older_state)
    """
    token = _ACCEPTING.set(True)
    try:
        yield
    finally:
        _ACCEPTING.reset(token)


def is_accepting() -> bool:
    return _ACCEPTING.get()
