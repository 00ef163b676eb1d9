# Pushes resent after a failover made a frame that no server took

**How it showed.** A host with 1,000 tables had 70 steps unacknowledged when its primary died. The new primary hung up on each new connection, since its first
frame had 19 MB, and the updates never got through.

**The cause.** A connection filled a frame by counting each request as its rows and 128 bytes. Each table and each rate takes more.

**The fix.** It counts by `RequestBody::max_bytes`, which is built on [the count that shards use](round-too-large-to-send.md). Reads of many tables had the same flaw.

**The tests.** `a_backlog_of_pushes_to_many_tables_goes_in_frames_that_a_server_takes` and `so_does_a_backlog_of_reads` in `crates/client/src/host/connection.rs`.
