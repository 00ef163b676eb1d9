# A roll-back of a frozen model kept later rows

**Found by** a model that tested this release's fixes for regressions.

**How it showed.** A program saved, trained on, froze its model and rolled back. It got the saved dense weights with the later rows.

**Cause.** The servers were asked whether the table had changed while the later steps were still in the cache.

**Fix.** All ranks first flush the tables that are not the job's own. The resume then asks for `trains`, as after a drain.

**Cost.** One more flush in a roll-back.

**Test.** `test_steps_in_the_cache_count_as_a_change_of_a_frozen_table`, in `tests/pytorch/test_whose_tables.py`.
