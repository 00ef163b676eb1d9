# A kept gradient stood for the next pass's rows

## How it showed

A script kept each `.grad`, and called `zero_grad()` and `backward()` again. The kept one's norm was that of the new pass's rows, and halving it halved their step.
Found by an independent tester of the fixes to weights and gradients.

## The cause

`AnchorGradient` passed a call on to whatever gradient its rows had then.

## The fix

When the rows' gradient is dropped, the `.grad` that stood for it keeps it. Its norm, scaling and clamping then act on that, as in PyTorch.

One that was pushed is forgotten as before, since `test_the_rows_of_finished_steps_are_not_kept` rightly failed on a version that kept it. So the norm of a `.grad` that is kept past a step and `zero_grad()` raises,
and scaling it does nothing. While it is still on the anchor, its norm after the step is zero, as it always was.

## What it cost

A dropped gradient of the rows stays in memory for as long as its `.grad` does.

## The tests

`test_scaling_a_kept_gradient_leaves_the_next_one_alone` and the one after it, in `tests/pytorch/test_one_optimizer.py`.
