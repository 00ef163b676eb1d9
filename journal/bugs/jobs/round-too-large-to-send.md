# A large round stopped its shard for every table

**How it showed.** Two free-running hosts each stepped 1.2 million new ids of width 1 on a table with a `min_count`. The primary logged a round of 76 MB, which
no frame could carry to the backup, and nothing committed on that shard again. Parts that held only learning rates did the same, also after a restart.

**The cause.** A round was admitted by an estimate that was too low. Admission adds 8.25 bytes to a row after that check, and a rate was counted as 8 bytes
where it takes 13. Three places each had their own estimate.

**The fix.** `Push::max_bytes` in `crates/wire/src/limits.rs` is the one count, and includes all that can be added later. A round may come to 60 MiB by it, so that
32 MiB of narrow rows still fit. That would have left too little room in a frame to the backup, which took up to 4 MiB of other messages first. So a
message that large now goes in a frame of its own.

**What it cost.** The primary's queues count 9 more bytes for each row, and so fill a little sooner. A round that is already in an old log is not made smaller.

**The tests.** `a_round_of_narrow_rows_reaches_the_backup_with_its_verdicts` and `a_round_of_nothing_but_rates_reaches_the_backup` in
`crates/replica/tests/rounds/sizes.rs`, and `the_largest_round_shares_its_frame_with_nothing` in `crates/node/src/server/mailbox.rs`.
