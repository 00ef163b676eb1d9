# A woken host passed a successor with a lower term

**Found by** a model that tested this release's fixes.

**How it showed.** A host in term 70 woke, and replaced the save of its successor in term 30.

**Cause.** A host that had ever been in a higher term passed for a later one. But terms need not rise.

**Fix.** A save lists the terms that its program has left or resumed from, and a host in one of those yields. Otherwise only a host's present term is compared.

**Since replaced in part** by [the order of the logs](higher-term-passed-for-a-later-one.md).

**Cost.** Up to about 1,000 numbers in a save's first file.

**Test.** `test_a_successors_term_may_be_lower`, in `tests/pytorch/test_successors.py`.
