# A fork with a `ttl` lost rows before its first step

**Found by** a review of 0.5.

**How it showed.** `warm_start(optimizer_state=True)` copied a model that keeps all rows into tables with a `ttl`. The rows that the source had not updated lately were gone at once.

**Cause.** Only a copy of the values alone cleared the table's time and the rows' ages.

**Fix.** Every warm start dates its rows and candidates at time 0, in a table whose time starts there.

**Cost.** Each block is copied once more on its way. A fork with a `max_rows` at first ranks its rows by their occurrences alone.

**Test.** `test_a_forks_rows_start_at_age_zero` in `tests/pytorch/test_forked_models.py`.
