# `step_all_rows` skipped a table whose gradient was zero

## How it showed

After `zero_grad(set_to_none=False)`, PyTorch decays a table that the batch does not use. embank did not.

## The cause

Only a lookup's gradient made the rows step.

## The fix

A stand-in's gradient that was zeroed does too.

## The test

`test_all_rows_step_on_a_gradient_of_zeros_but_not_on_none` in `tests/pytorch/test_settings.py`.
