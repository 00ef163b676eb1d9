# `convert` stripped a subclass's methods

## How it showed

An overridden `__call__` or `train` stopped working in silence.

## The cause

`convert` replaces the module's class, and checked only `forward`.

## The fix

It refuses a subclass that defines anything but what builds or prints a module, and names what would be lost.

## The test

In `tests/pytorch/test_convert.py`, `test_a_subclass_is_refused_if_it_would_lose_anything`.
