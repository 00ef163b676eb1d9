# A worker that had not heard of a new history could still delete rows

**How it showed.** Suspected from reading the code, and then shown by a developer. A worker was cut off from the coordinators, and a checkpoint was restored. The worker's `delete` then
removed rows of a table that the checkpoint lacked, where `HistoryChanged` is promised. Restored rows were never at risk, since their tables get new ids. Tables keep their ids through `accept-loss` too.

**The cause.** A deletion's ticket named the history that the shard was in when it gave the ticket, and not the one in which the caller had opened the table.

**The fix.** The client raises `HistoryChanged` for a ticket of a later history. Otherwise it puts its table's own in the ticket, which the shard checks already. It costs nothing, and no message changes.

**The test.** `test_a_worker_that_has_not_heard_of_a_restore_deletes_no_row` in `tests/client/test_late_deletion.py`.
