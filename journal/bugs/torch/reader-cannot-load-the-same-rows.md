# The readers' token could not load a table's own rows

**Found by** a model that tested a user's first week.

**How it showed.** An evaluator's `load_state_dict` raised `Denied`, with nothing to change.

**Cause.** Every load announced a generation, in case its caller went on to train.

**Fix.** A load that changes nothing does without one if its token may not train.

**Cost.** None.

**Test.** `test_a_reader_may_load_the_rows_that_a_table_has_and_no_others`, in `tests/cluster/test_who_removes_rows.py`.
