# `load_state_dict()` did not drain a declared job

## How it showed

Gradients that hosts held landed on the rows that had just been loaded.

## The cause

The load knew only the job that the optimizer had declared.

## The fix

The trainers of a synchronous job drain it and meet in empty steps, between which the first one writes. Hosts that run freely cannot meet,
so there it raises.

## What it cost

Three empty steps and four drains for each table.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_no_held_gradient_of_a_declared_job_lands_on_loaded_rows`.

**A corner, fixed later.** Trainers that gave their gradients to `Job.step` themselves, with no `embank.torch.Optimizer`, were not drained, and what they held landed on the loaded rows.
A job with steps since its last drain now meets too. The test is `test_nor_does_one_that_was_given_without_an_optimizer` in `tests/pytorch/test_state_dicts.py`.
