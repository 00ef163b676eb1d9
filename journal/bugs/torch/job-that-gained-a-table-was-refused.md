# A job that had gained a table could not restart

**Found by** a model that tested this release's fixes.

**How it showed.** A job gained a table, trained it, and stopped before its next save. Every restart raised `RowsMismatch`.

**Cause.** A resume [asked only for its save's tables](earlier-rows-got-past-the-refusal.md), so the new one passed for another run's.

**Fix.** "skip ahead" and "keep going" ask for the current rows of all the model's tables. A roll-back does not, so it still needs `if_exists`.

**Cost.** Those two also accept another run's rows under the new table's name, if `strict=False`.

**Test.** `test_unless_it_asks_for_the_current_rows`, in `tests/pytorch/test_earlier_runs.py`.
