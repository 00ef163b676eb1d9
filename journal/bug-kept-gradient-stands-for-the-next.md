# A kept gradient stands for the next pass's rows

This is open.

## How it showed

A script kept each `.grad`, and called `zero_grad()` and `backward()` again. The kept one's norm was that of the new pass's rows, and halving it halved their step.
Found by an independent tester of the fixes to weights and gradients.

## The cause

`AnchorGradient` passes a call on to whatever gradient its rows have now.

## What may fix it

No fix was tried. It could raise if `was_dropped` is set. One that is kept past a step needs that mark too.

## The test

`test_scaling_a_kept_gradient_leaves_the_next_one_alone` in `tests/pytorch/test_one_optimizer.py` is expected to fail.
