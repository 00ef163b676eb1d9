# A loader's worker hung on an earlier optimizer's process group

**Found by** a review of 0.5.

**How it showed.** In the second trial of a DDP program that clips, the worker never gave a batch.

**Cause.** It inherited a Gloo group as garbage. Freeing that waits for threads which a forked process lacks.

**Fix.** A forked process never frees the groups that it inherits.

**Test.** `tests/pytorch/test_forked_groups.py`.
