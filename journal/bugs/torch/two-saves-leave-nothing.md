# Two overlapping saves left nothing to resume

## How it showed

Two processes called `embank.torch.save` on one folder. Both returned, and `resume` raised `CheckpointNotFound`.

## The cause

The checkpoint's lock was not held between the checkpoint and the prune. The slower save wrote a `dense.pt` that named a checkpoint which
the quicker one had pruned. Both also wrote to one `dense.partial`.

## The fix

Rank 0 holds `flock` on `save.lock` for the whole save, and a second save waits for it up to the client's timeout. For file systems without
locks, a save also checks that its checkpoint exists before and after it replaces `dense.pt`, and does not prune while a later checkpoint
exists. Each temporary file has its own name.

## What it cost

One empty file in the folder. Without locks, two saves that finish within the same few milliseconds can still spoil each other; the later
one then raises.

## The test

In `tests/pytorch/test_save.py`, `test_a_second_save_waits_for_the_first` and the two after it.
