# A retried `delete` was applied again after it had returned

**How it showed.** After a partition of a little over 10 s, the first copy of a deletion arrived 12 s after its retry had returned. It removed the updates made since.

**The cause.** Nothing named a deletion, so a shard logged every copy.

**The fix.** The caller first gets a ticket from the primary: a random id, the history and the log's position. A deletion is one entry, which has the ticket, and the last 4,096 ids are part of the replicated state.
A known id is acknowledged and not applied. A ticket from another history, or from before the oldest id that is remembered, is refused. So no copy is applied twice, however late.

A caller who gets an error calls again, with a new ticket. The client then names the tickets that it gave up on, which are settled by the same entry.

We did not use a writer. A full server opens none, though deleting is a way to make room, and many deletions would push workers' tombstones out.

**The cost.** Two commits for each 16,384 ids on a shard, where there was one, and up to 100 KB in a shard's header. New messages, and a new kind of entry.

**The tests.** `tests/client/test_late_deletion.py`, and the five tests of deletions in `crates/replica/tests/rounds/retention.rs`.
The simulator sends old deletions again at random, and catches the planted bug `blind-deletion`.
