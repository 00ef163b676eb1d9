# Adam's exported `step` was one too high

**Found by** a model that audited the promises.

**How it showed.** Under a retention a quarter of the rows had it, and their steps after an import differed by 1.4%.

**Cause.** The count was the first whose bias corrections were not below the row's. Merged updates round those otherwise.

**Fix.** It is the nearest count.

**Cost.** None.

**Test.** `test_adams_count_of_steps_is_right_after_merged_updates` in `tests/client/test_optimizers.py`.
