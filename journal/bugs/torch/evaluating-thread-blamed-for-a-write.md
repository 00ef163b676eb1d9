# A thread that evaluated got a false `WeightError`

## How it showed

It said that something had written to the stand-in, while another thread trained.

## The cause

A step changes the stand-in for a moment.

## The fix

While the thread that steps lives, only it reports a write.

## The test

`test_a_thread_that_evaluates_in_the_middle_of_a_step_is_not_blamed_for_a_write` in `tests/pytorch/test_anchor.py`.
