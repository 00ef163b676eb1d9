# Steps whose updates a full server refused aged the rows

**Found by** a review of 0.5.

**How it showed.** By reading, and then in a test: a trainer went on stepping against a full shard, and after one `ttl` the rows that it used were gone.

**Cause.** A shard took a host's count of calls for training, whatever became of its pushes.

**Fix.** After a push is refused for room, hosts' reports count for nothing on that host's tables, until one of them gets rows through.

**Cost.** A shard that refuses all writes no longer makes room by expiry, except for the rows that were due already. Shorten the `ttl`, delete rows or add room.

**Test.** `steps_whose_updates_find_no_room_age_no_row` in `crates/replica/tests/rounds/watermarks.rs`.
