# Ranks that had taken unequal steps raised for a write once they were wrapped

This is partly fixed.

**How it showed.** Ranks trained with `synchronous=False`, each for another number of steps, and then wrapped the model in DDP or FSDP2. The next lookup raised a `WeightError` for a write that nobody had made.
Seen in passing during tests of the stand-in parameters.

**The cause.** An anchor's first column counts its own rank's steps. DDP broadcast the first rank's, of which the others took only the tag. FSDP2 gathered rows with several counts.

**The fix.** After DDP's broadcast a rank takes the count too. When an `Optimizer` is made, each rank takes the highest count, as it does the latest tag.

**What it cost.** A copy of earlier `parameters()` between wrapping and the next lookup is seen only on DDP's first rank.

**What stays open.** A broadcast or an average by hand, and a lookup under FSDP2 before the new `Optimizer` is made. Each leaves another count in the anchor, just as a copy from earlier does, so to let one pass would make the other silent.
The error comes before any harm, and names `dense_parameters`.

**The tests.** `wrap_ranks_that_have_taken_unequal_steps` and `shard_ranks_...` in `tests/pytorch/test_under_ddp.py`. `test_ranks_that_ran_free_may_broadcast_their_parameters` in `test_resuming.py` is expected to fail.
