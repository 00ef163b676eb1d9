# A woken host that repeated its `regroup` passed for a later one

**Found by** the model that fixed the order of savers.

**How it showed.** It replaced the save of a successor in a lower term.

**Cause.** The repeated call changed nothing, but was noted as the start of the term.

**Fix.** Only a job's first entry into a term is noted.

**Cost.** None.

**Test.** In `tests/pytorch/test_order_of_savers.py`, the story "began before the old host repeated its regrouping".
