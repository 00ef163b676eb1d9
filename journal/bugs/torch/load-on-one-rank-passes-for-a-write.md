# After one rank alone had loaded, the others raised for a write

## How it showed

Rank 0 alone called `load_state_dict()`, as the guide allows. Under FSDP2 rank 1 then raised a `WeightError` for a write that nobody had made.
Under `DDP(init_sync=False)` both did, after an average of `parameters()`. Found by an independent tester of [the fix that caused it](writes-to-parameters-go-unseen.md). No release had it.

## The cause

Only the loading rank's tag moved on. The others took it from the first row of the anchor that FSDP had gathered, and their own parts then looked written to. An average mixed two tags.

## The fix

No rank takes a tag from a gathered anchor. When the `Optimizer` is made, each takes the latest tag that any has for the same tables. An anchor that was written to is left alone, so that it still raises.

## What it cost

One more meeting of the ranks when an `Optimizer` is made. Without DDP's broadcast, an average of `parameters()` between such a load and then still raises.
That is right if the other ranks have not loaded, since PyTorch would then mix two tables. It is needless if they have, but less often. That stays open, with an expected failure in `tests/pytorch/test_resuming.py`:
the two leave the same values in an anchor, so to let one pass would make the other silent.

## The test

`load_on_one_rank_and_never_broadcast_the_anchors` in `tests/pytorch/test_under_ddp.py`.
