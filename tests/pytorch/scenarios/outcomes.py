"""Marks for the scripts that do not simply match PyTorch."""

import pytest

from embank.torch import RowsMismatch, WeightError


def raises(error=WeightError, *, if_large=False):
    """An error, and no weight or row has moved since the script last called `run.all_is_well()`."""
    return pytest.mark.outcome(f"raises {error.__name__}", if_large=if_large)


def raises_late(error=WeightError, *, if_large=False):
    """An error in the very step that went wrong, when some weights have already moved."""
    return pytest.mark.outcome(f"raises {error.__name__} late", if_large=if_large)


refused = raises()
needs_small_tables = raises(if_large=True)
needs_rows_in_the_state_dict = raises(RowsMismatch, if_large=True)
differs_and_warns = pytest.mark.outcome("differs and warns", if_large=False)
differs = pytest.mark.outcome("differs", if_large=False)
"""Only for the limits that the compatibility reference states."""


def each_of(argument, names, marks=None):
    """Runs a script for each of `names`. `marks` has the outcome of those that do not match PyTorch."""
    marks = marks or {}
    assert marks.keys() <= set(names)
    return pytest.mark.parametrize(argument, [pytest.param(it, marks=marks.get(it, ())) for it in names])
