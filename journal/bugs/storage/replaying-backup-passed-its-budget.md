# A backup that was catching up could pass its memory budget

**How it showed.** Seen by reading, and then in a test: while a restarted backup loaded its rows, its primary took any number of new ones. The backup had to apply them all.

**The cause.** The primary went by the memory that the backup had free, which left out the rows that it had yet to load and to replay.

**The fix.** The primary tells a follower that does not keep up how much memory its own rows take. The follower counts the difference as owed. Its server sets aside what all of its replicas owe before it shares out the rest,
and a replica whose debt does not fit says that it is full. What was committed before is still applied, whatever it takes.

**What it cost.** Writes are refused as full while a backup catches up, if they would have been refused once it had.

**The test.** `a_backup_that_is_catching_up_is_sent_no_more_rows_than_will_fit` in `crates/replica/tests/pair.rs`.
