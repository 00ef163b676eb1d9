# Updates with no ids expired all rows

**Found by** a model that read the code, and reproduced by the one that fixed it.

**How it showed.** A loop whose batches had no ids for a table emptied it after one `ttl`, as an outage of one feature would.

**Cause.** A host reported every table that a step named as trained.

**Fix.** It reports those for which the step has a row, on whichever shard.

**Cost.** Such a table no longer shrinks. The tests had aged rows in just this way, and now train a spare row.

**Test.** `test_updates_with_no_ids_age_no_row` in `tests/jobs/test_pauses_in_training.py`.
