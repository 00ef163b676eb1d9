# Restarts of the cluster wiped the warnings about old disks

**How it showed.** Found by an independent tester. Of 96 shards, 32 were named as having [gone on from old disks](late-word-of-old-disks-was-ignored.md). After two plain restarts of the cluster none was, though the rows still lacked the updates.

**The cause.** The map remembers 256 starts from disks, and dropped the oldest, whether or not they had proved to be losses.

**The fix.** Known losses go last (`placement/src/cold_starts.rs`). No format changed.

**What it cost.** While warnings stand, so many fewer new starts are remembered.

**The test.** `a_restart_of_many_shards_keeps_the_warning_about_old_disks` in `crates/placement/tests/decisions.rs`.
