# `read_rows` of a narrow table never answered

**Found by** a review of 0.5.

**How it showed.** 28,000 hashed ids on one shard of a table of width 1 timed out on a healthy cluster.

**Cause.** Requests were cut by the size of their answer alone, and passed the server's limit on a saver's frames.

**Fix.** Both sides take that limit from one constant.

**Test.** `test_many_large_ids_of_a_narrow_table_are_read` in `tests/checkpoints/test_moving.py`.
