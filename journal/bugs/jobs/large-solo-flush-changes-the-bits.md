# A large solo flush changed the last bits

**Found by** a model that tested the cache.

**How it showed.** With a cache of 8 GiB on one shard, a pause before the drain moved a quarter of the rows by 4e-9.

**Cause.** A push was filled by the size of its merged updates. As whole rows it was then too large, so the merged updates went instead.

**Fix.** A push is filled by the larger of its two forms.

**Cost.** Such a flush takes more pushes. It was not measured.

**Test.** `test_a_solo_drain_of_more_whole_rows_than_fit_in_a_push_changes_no_bit` in `tests/jobs/test_timing_and_bits.py`.
