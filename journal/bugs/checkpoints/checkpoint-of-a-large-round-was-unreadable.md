# A checkpoint was returned, and could never be restored

**How it showed.** Two hosts admitted 2.14 million ids of a narrow table with a `min_count` in one step, on one shard. The next checkpoint succeeded. `verify` and `restore` called its file corrupt.

**The cause.** Admitted ids leave the table of candidates, and a checkpoint of changes names those of each log entry in one block. A round may have 32 MiB of rows, but no block over 16 MiB was read.

**The fix.** A shard remembers removed ids in batches of 1 MiB at most, which also keeps a relayed checkpoint's replies within a frame. A block of removed ids is read up to the size of a round, so files
that were written before can be restored.

**What it cost.** Nothing. The format is the same.

**The test.** `the_ids_that_one_entry_removes_come_in_pieces_...` in `crates/shard/tests/shard/scans.rs`, and `a_block_with_all_the_ids_...` in `crates/checkpoint/src/row_file.rs`.
