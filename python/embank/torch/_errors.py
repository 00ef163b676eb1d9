"""The layer's two errors, and the blocks that say what a load does with a table's present rows."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

import embank

T = TypeVar("T")

LEAVE_IT_OUT = "To handle only the other weights, take them from embank.torch.dense_parameters(model)."

_ACCEPTING = ContextVar("accepting", default=False)
_REPLACING = ContextVar("replacing", default=False)
_IS_UNDRAINED = ContextVar("is_undrained", default=False)


class WeightError(embank.Error, RuntimeError):
    """What was asked of a table's weight or gradient cannot be done. The message says what to do instead."""

    __module__ = "embank.torch"


class RowsMismatch(embank.Error, RuntimeError):
    """A model's dense weights were to be loaded, but its table does not hold the rows that go with them."""

    __module__ = "embank.torch"


class AnothersRows(RowsMismatch, embank.Conflict):
    """A load would discard another job's steps. It is a ``Conflict`` as when that job holds gradients."""


@contextmanager
def accept_current_rows() -> Iterator[None]:
    """Within this block, loads leave the rows alone, copies share them, and new optimizers keep their state.

    Use it to load the dense weights alone, or for a copy that is meant to share the live rows.

    Example::

        with embank.torch.accept_current_rows():
            model.load_state_dict(older_state)
    """
    with setting(_ACCEPTING, True):
        yield


@contextmanager
def replace_current_rows() -> Iterator[None]:
    """Within this block, a load may discard steps that another program has trained into its tables.

    Outside it such a load raises :class:`RowsMismatch`, so that an evaluator cannot take a running job's rows
    back. Use it if the tables are yours, as when a job restarts from a state dict. :func:`resume` does not
    need it. A table that this program keeps frozen is still refused.

    Example::

        with embank.torch.replace_current_rows():
            model.load_state_dict(torch.load("last.pt"))
    """
    with setting(_REPLACING, True):
        yield


@contextmanager
def discarding_updates() -> Iterator[list[Exception]]:
    """For a call that replaces rows. The losses in the list matter only if it fails, and are raised then."""
    losses: list[Exception] = []
    try:
        yield losses
    except Exception as failure:
        if losses:
            raise losses[0] from failure
        raise


def without_held_gradients() -> AbstractContextManager[bool]:
    """For ``save(drain=False)``: the copies that it makes may lack the gradients that hosts still hold."""
    return setting(_IS_UNDRAINED, True)


@contextmanager
def setting(variable: ContextVar[Any], value: T) -> Iterator[T]:
    """Gives ``variable`` this ``value`` for the length of a block."""
    token = variable.set(value)
    try:
        yield value
    finally:
        variable.reset(token)


def needs_held_gradients() -> bool:
    return not (_IS_UNDRAINED.get() or is_accepting())


def is_replacing() -> bool:
    return _REPLACING.get()


def is_accepting() -> bool:
    return _ACCEPTING.get()
