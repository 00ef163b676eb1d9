# `steps_ahead` missed the steps of a table that was unfrozen

**Found by** a model that tested saves.

**How it showed.** It was 0 after 40 steps of a second stage. Stages with an optimizer each were not added up either.

**Cause.** The count took only the tables that the save knew to be trained, and each optimizer counted its gaps apart.

**Fix.** A job notes each table that it begins to train. Gaps are counted for each table, across optimizers.

**Cost.** None.

**Test.** `test_the_steps_of_a_table_that_was_unfrozen_after_the_save_count` and `test_stages_that_each_have_their_own_table_and_optimizer_add_up`, in `tests/pytorch/test_steps_ahead.py`.
