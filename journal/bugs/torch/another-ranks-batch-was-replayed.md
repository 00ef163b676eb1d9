# Skipping ahead replayed a batch of another rank

**Found by** a model that tested the fixes of saves.

**How it showed.** After 105 steps, of which only rank 1's last five had ids, a restart skipped 7.

**Cause.** Since [the fix for readers](reader-adds-steps-to-anothers-save.md), rank 0 noted no steps until it knew of a gradient, and it hears of other ranks' too late.

**Fix.** In a job of several ranks, it notes them as soon as one of the save's tables is not frozen.

**Cost.** An experiment of several ranks that only reads production's tables must freeze them, as the guide says.

**Test.** `test_steps_count_though_only_another_rank_has_had_ids_since_the_resume`, in `tests/pytorch/test_steps_ahead.py`.
