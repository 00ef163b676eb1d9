# `"skip ahead"` dropped a loop that the restart does not leave

**Found by** a tester, in the first version of [positions](../../design/positions.md).

**How it showed.** A restart lost the rest of an epoch in silence: after a loop had been retried, after a roll-back inside a loop, and when a progress bar had kept a finished loop alive at the save.

**Cause.** Any loop that stopped early was taken for a `break` that the restart repeats.

**Fix.** The position marks the batch that came next, and a loop that meets it goes on. A resume forgets the loops that are open.

**Test.** `test_a_restart_drops_no_loop_for_one_that_was_left_by`, `test_nor_for_one_that_went_on_after_what_was_read_ahead` and `test_neither_a_second_key_for_the_loader_nor_a_resume_inside_its_loop_spoils_the_count` in `tests/pytorch/test_skipping_ahead.py`.
