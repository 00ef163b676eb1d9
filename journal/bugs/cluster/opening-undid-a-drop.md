# Opening a table beside its drop brought it back

Found by an independent tester of the core.

**How it showed.** `client.table(name)` or `reopen()` overlapped a drop, 60 times of 60. Both returned, and the table existed: empty, with default bounds and no retention. The worker was served first values.

**The cause.** Opening takes two calls. The first finds the table, and the second sends its settings back, and created whatever was missing.

**The fix.** The second call says that the table must exist, if the first found it. If it has gone, the caller goes on as if it had found none: without a `dim` it raises, and with one it makes a table that has nothing of the old.

**What it cost.** A field at the end of that call.

**The test.** `tests/client/test_opening_beside_a_drop.py`.
