# `accept-loss` did not name the table whose rows it had set aside

**Found by** a model that tested restores.

**How it showed.** A shard started again from a copy that had missed `restore --storage int16`. The table had 0 of its 1,000 rows, and the command printed the same as when all serve.

**The cause.** The coordinator answers before the shard has started, and does not know which tables a copy has.

**The fix.** The command asks the shard. It counts the tables that an import or a change of shape has replaced, and names those with no row there. If the shard does not answer within 20 s, it names them all as uncounted.
No message is new. The rows still do not serve, and stay in [the orphan](missed-change-of-shape-destroys-a-copy.md): rows of another `dim` cannot, and converting the others was not tried.

**What it cost.** In a cluster with such a table, the command waits for the shard. It also names one that never had a row on that shard, and misses one that a restarted trainer has written first.

**The test.** `test_a_copy_that_missed_a_change_of_shape_keeps_its_rows_for_salvage` in `tests/checkpoints/test_missed_load.py`.
