# Under DDP's bucket views, `zero_grad` left the rows' first gradient

## How it showed

With `gradient_as_bucket_view=True` and `model.zero_grad(set_to_none=False)`, a first batch that took no step was added to the next one's rows. After an overflow the next step was skipped too.
Found by an independent tester of the clients.

## The cause

Zeroing is noted on the anchor's gradient. In its second forward pass DDP rebuilds its buckets, and puts a plain copy in that tensor's place. The note was lost, and a zeroing after that pass was never noted.

## The fix

Hooks around DDP's forward pass, in `_ddp.py`, carry the watch over to the copy. The note on the old tensor counts too, for a caller that skips hooks.

## What it cost

Two calls in each forward pass of DDP.

## The test

`zero_a_bucket_view_that_ddp_replaces` in `tests/pytorch/test_under_ddp.py`.
