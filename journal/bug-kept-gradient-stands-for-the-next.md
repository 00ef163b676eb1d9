# A kept gradient stood for the next pass's rows

## How it showed

A script kept each `.grad`, and called `zero_grad()` and `backward()` again. The kept one's norm was that of the new pass's rows, and halving it halved their step.
Found by an independent tester of the fixes to weights and gradients. For the same reason, a norm that was logged right after `step()` lacked the rows.

## The cause

`AnchorGradient` passed a call on to whatever gradient its rows had then.

## The fix

When the rows' gradient is pushed or dropped, the `.grad` that stood for it keeps it. Its norm, scaling and clamping then act on that, as in PyTorch, and nothing new is refused.
A gradient is pushed only once, so one that stays on the anchor uncleared stops counting at the next backward pass through any table.

## What it cost

The rows' gradient of the last batch stays in memory for as long as that `.grad` does, which is usually until `zero_grad()`.

## The tests

`test_scaling_a_kept_gradient_leaves_the_next_one_alone` and the one after it, in `tests/pytorch/test_one_optimizer.py`.
