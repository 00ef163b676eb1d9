# `warm_start` took rows of another modulus

**Found by** a review of 0.5.

**How it showed.** A fork of 1,000,003 buckets took the rows of a source of 2**40.

**Cause.** That number also stood for a table without one.

**Fix.** In [one description of a table's use](../../design/uses-of-a-table.md), no number is `None`.

**Cost.** In a save of 0.5 the number 2**40 is still unknown.

**Test.** `test_each_change_is_applied_or_refused_by_each_loader` in `tests/pytorch/test_uses.py`.
