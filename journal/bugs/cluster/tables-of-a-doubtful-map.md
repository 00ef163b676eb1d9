# `tables()` answered from an old or lost map

**Found by** a model that audited the promises on the real system.

**How it showed.** A coordinator started with an old map or none, before the servers. `tables()` left tables out with no error. `convert` then took a trained table for a new one, and trained on an earlier run's rows in silence.

**Cause.** `tables()` gave the status's tables, which are shown however doubtful the map is.

**Fix.** It waits until the coordinator would say that a table does not exist, which takes a stored map that servers have confirmed. The protocol is unchanged: it asks for the empty name. A coordinator that has lost its store still answers from its copy, as it does for a table that is opened, so that training needs no etcd. But `convert` goes by no such copy when it has a table to make.

**Cost.** One more control call for each listing, and one more listing for a `convert` that makes tables. `tables()` waits, and raises `Unavailable`, before `embank init` and after a coordinator's restart until the servers have reported.

**Tests.** `test_an_early_client_lists_no_tables_of_a_doubtful_map_and_goes_on`, in `tests/cluster/test_lost_map.py`, and `test_an_old_map_hides_no_trained_table`, in `tests/pytorch/test_converting_in_doubt.py`.
