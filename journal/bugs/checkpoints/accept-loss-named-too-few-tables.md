# `accept-loss` did not name every table whose rows it set aside

**Found by** a review of 0.5.

**How it showed.** A copy that had missed a drop and a load under the same name, or any load by 0.3, served none of that table's rows, and the command did not name the table.

**Cause.** It counted only tables that record the one that they replaced.

**Fix.** It counts every table that was loaded. The old rows still cannot serve a table of another shape, and stay in the orphan.

**Cost.** The command waits up to 20 s for a shard to serve whenever the cluster has a loaded table.

**Test.** The case `drop` of `test_a_copy_that_missed_a_change_of_shape_keeps_its_rows_for_salvage`.
