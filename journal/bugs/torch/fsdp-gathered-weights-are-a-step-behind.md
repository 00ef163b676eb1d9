# Under FSDP2 the rows are a step ahead of weights that stay gathered

## How it showed

This is open. An independent tester compared random loops with plain PyTorch's. Those that stepped while the weights were gathered differed, with no error.

## The cause

A step changes the sharded weights, and FSDP does not gather a unit again that is still gathered. So the next pass uses the weights from before the step,
a plain table's too. A lookup gets the rows as they are now.

## What was tried

Sixteen such loops, on one rank and two, agree with PyTorch once they reshard after each step. No fix was built. To match PyTorch, lookups would have to return
rows that a step has replaced, which the cluster does not keep. A refusal would undo [an earlier fix](step-while-fsdp-has-gathered.md), and resharding for the user would change the dense weights' training.

## The test

`test_rows_are_as_old_as_weights_that_stay_gathered`, an expected failure, in `tests/pytorch/test_fsdp_loops.py`.
