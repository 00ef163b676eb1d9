# A table that the save lacked kept its position and its fence through a roll-back

**Found by** a tester, in the first version of [positions](../../design/positions.md).

**How it showed.** Every push to that table was refused, and `steps_ahead` counted 500 steps that had been undone.

**Cause.** Only restored tables went back.

**Fix.** A roll-back takes the highest attempt of all the model's tables, and has those that it has gained forget the run's position.

**Test.** `test_a_roll_back_allows_for_a_table_that_the_run_has_gained_since_that_save` in `tests/pytorch/test_skipping_ahead.py`.
