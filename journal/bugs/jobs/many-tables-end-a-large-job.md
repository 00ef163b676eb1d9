# 500 hosts with 400 tables ended in step 0

**How it showed.** Each host had 60 kB of rows for a shard, which was within its share of a round. The last hosts were refused all the same, and the job ended.

**The cause.** The host counted only rows against its share. The shard also counted what surrounds each table's rows, and each rate.

**The fix.** Both go by [one count](round-too-large-to-send.md). A host has a share of the rows and a share of the whole entry (`crates/cache/src/shard/room.rs`),
and what exceeds either goes in plain pushes, and is counted as an oversized round. The job above now fits. A synchronous job whose rates alone could
not fit, at about 2.4 million hosts times tables, is refused when it is declared.

**What it cost.** A host whose step exceeds its share of the entry used to get by if the other hosts' steps were smaller. It now has an oversized round.

**The tests.** `crates/cache/tests/cache/shares.rs`.
