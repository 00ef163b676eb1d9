# Ranks that had taken unequal steps raised for a write once they were wrapped

Open. Seen in passing during tests of the stand-in parameters.

**How it shows.** Ranks train with `synchronous=False`, each for another number of steps, and then wrap the model in DDP or FSDP2, or broadcast its `parameters()`. The next lookup raises a `WeightError` for a write that nobody has made. That comes before any harm.

**The cause.** An anchor's first column counts its own rank's steps. A broadcast leaves another count there, just as a copy from earlier does.

**What was tried.** `7ca46c78` had a rank take whatever count it found after DDP's broadcast. An independent tester showed that a copy of earlier `parameters()` right after wrapping was then silent on all ranks but the first,
and that a cast to 16 bits parted the counts of ranks that had stepped equally. A silent mix is worse than a needless error, so it was undone.

**The test.** `test_ranks_that_ran_free_may_share_their_parameters` in `tests/pytorch/test_resuming.py` is expected to fail.
