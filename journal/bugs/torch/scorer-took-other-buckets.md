# A scorer followed a version with another number of buckets, pooling or padding

**Found by** a review of 0.5.

**How it showed.** A scorer of 1,000 buckets took a version of 4,000, and scored with other ids' rows. Another `mode` or `padding_idx` passed too, also in `warm_start`.

**Cause.** A version recorded only its tables' widths.

**Fix.** It records [one description of a table's use](../../design/uses-of-a-table.md).

**Cost.** About 150 bytes in the dense file for each module or feature.

**Test.** `test_each_change_is_applied_or_refused_by_each_loader` in `tests/pytorch/test_uses.py`.
