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

## `make_fx`

It kept the example's rows as constants, and so gave them for any ids. It is refused in the same way:
`test_a_graph_is_not_traced_with_the_rows_of_its_example`.

`make_fx(pre_dispatch=True)` keeps its tracer elsewhere, and still baked in the example's rows. It is refused too (`test_a_graph_is_not_traced_with_the_rows_of_its_example`).
