# A resume paired a save with the rows of another copy of its cluster

**Found by** a model that tested the operator's tools.

**How it showed.** After going back to the refused half of a cluster, `"skip ahead"` accepted a save of the other half. A data folder that was put back and trained on did the same.

**Cause.** Both copies have the same cluster, history and table ids, from which a moment's branch is made.

**Fix.** A save keeps the mark at the end of each shard's log. A resume that leaves the rows raises `RowsMismatch` if a log has another mark there.

**Cost.** One more call to each server in a save and in such a resume. Saves of 0.3 have no marks.

**Test.** `test_rows_that_have_gone_on_from_an_old_copy_of_the_cluster_do_not_continue_a_later_save`, in `tests/pytorch/test_steps_ahead.py`.
