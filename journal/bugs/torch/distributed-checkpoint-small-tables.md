# `set_state_dict` could not load a small converted table

## How it showed

The guide's recipe saved under DDP, and failed to load with "Missing key". With `full_state_dict=True` it crashed, and with `strict=False`
it skipped the rows.

## The cause

`set_state_dict` takes a module's keys from `named_parameters()` and `get_extra_state`, while a small table's one key is `weight`.

## The fix

When `set_state_dict` asks, a converted module names the keys that its state dict has. PyTorch has no hook for that, so the module looks for
that function among its callers. A block that the user must open was the alternative, but would have left the recipe broken as written, and
its checkpoints unloadable.

## What it cost

It relies on the name of a private function of PyTorch's. If that changes, loading fails as before, and so does the test.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_distributed_checkpoint_loads_small_tables_under_any_wrapper`.
