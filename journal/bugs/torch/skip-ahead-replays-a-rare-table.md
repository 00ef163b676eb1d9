# `"skip ahead"` replayed batches of a table that only some steps use

**Found by** a review of 0.5.

**How it showed.** A lone trainer was killed, and its restart trained some ids of a rarely used table twice.

**Cause.** A host told a table's steps only along with its rows, and held the busiest table's rows for up to the write bound.

**Fix.** Every push carries the job's position, whichever tables it has rows of. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_a_table_that_few_steps_use_has_the_position_of_all` and `test_random_programs_and_kills` in `tests/pytorch/test_skipping_ahead.py`.
