# Stalled shards held pushes far past `--memory`

**Found by** a tester.

**How it showed.** Two servers with `--memory 256MiB` had 480 shards, and one was killed. The survivor held the trainers' pushes, and went from 89 to 1,660 MiB.

**The cause.** Every queue of every replica had at least 8 MiB, so that a shard could keep a disk busy, and nothing bounded their sum.

**The fix.** Sixteen replicas get that much, and more of them share it. The survivor now reached 342 MiB. Each shard still takes one push of any size, and one round.

**The test.** `a_stalled_shard_holds_no_more_pushes_than_its_share_of_the_memory` in `crates/replica/tests/pair.rs`.

**What it cost.** A server with many shards and little free memory refuses pushes as busy sooner. We did not measure that.
