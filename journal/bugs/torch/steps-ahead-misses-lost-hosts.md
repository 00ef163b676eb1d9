# Under torchft `steps_ahead` was short for each lost host

**Found by** a model that tested changes of members.

**How it showed.** After five losses, three batches reached the rows twice.

**Cause.** A step that was not committed was noted nowhere, and no shard counts those that a host flushes between two terms.

**Fix.** The first kind counts as a gap, and each new term adds two.

**Cost.** After five losses since a save, 25 batches were skipped unseen.

**Test.** `test_the_steps_that_torchft_has_not_committed_count`, in `tests/pytorch/test_steps_ahead.py`.
