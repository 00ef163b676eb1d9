# `torch.export` wrote a program with no rows

## How it showed

The program followed later training, and in another process looked up whichever table had the same number.

## The cause

Export was taken for compilation, which names a module by a counter of this process.

## The fix

A lookup raises `WeightError` under export, and names `revert`. So it does under `torch.jit.trace`, which the PyTorch that we test with no
longer has.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_program_is_not_exported_without_its_rows`.
