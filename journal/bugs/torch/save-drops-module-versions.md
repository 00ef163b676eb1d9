# `save` dropped modules' versions

## How it showed

After `resume`, a module with `_version = 2` migrated its state again.

## The cause

Gathering sharded tensors rebuilt each state dict without its `_metadata`.

## The fix

It is copied over.

## The test

In `tests/pytorch/test_save.py`, `test_a_save_keeps_the_versions_of_modules`.
