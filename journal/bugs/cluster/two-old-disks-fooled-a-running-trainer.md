# After two old disks, a running trainer was served an older version

## How it showed

All machines were put back to a snapshot. A trainer that had stayed up was served version 100 and then 51, or timed out and blamed a busy
server.

## The cause

The trainer ignored the proof that it was shown, and took it for a late answer.

## The fix

A cache now ends its tables with an error if the shard closes a writer with fewer pushes than it had acknowledged, answers a read from
earlier in the log or with fewer pushes than were known when the read was sent, or names a new writer by an earlier entry than the last. If
the shard keeps finding a gap before the oldest push, the cache closes its writer to learn the count.

A trainer whose writer is newer than the snapshot, or that only reads, had no such proof once the log had grown past its last position. So every reply now
names the shard's last applied entry, with the random mark of the primary that logged it, and every request shows the latest of those. A primary whose log
has another mark there refuses the request before it applies or reads anything. A client that is new cannot know.

A snapshot of a running machine resumes the same primary, with the same mark. So a primary also refuses a position beyond its own, and logs a new mark, mixed with the
time, once it has had no turn for two failure timeouts.

That failed if the machine's clock was put back too, and the log had grown past the trainer's position before the trainer asked. Two things now cover that:

- A primary also takes a new mark when the wall clock gains a second on its own clock between two turns, as it does when a resumed machine's time is set right.
- Each reply names a running checksum of the log, up to its entry and up to the last milestone, which is every 1,024th entry (`crates/shard/src/trail.rs`). Both holders keep the checksums of the
  last 65,536 entries and of the last 65,536 milestones, and refuse a request that shows another, whatever the clocks say. The milestones are saved, so they outlast a restart and reach a new backup.

## What stays open

A trainer still misses it if no clock leaps, and the shard has forgotten the entry that it shows, and its milestone is from before the snapshot or forgotten too.

No bounded memory closes that. The resumed process is in a state that it has really been in, and gets the inputs of an ordinary day. Any of its old entries may be the first that differs from the other log's, and may be the
one that an honest trainer has seen last. To accept each honest trainer and refuse the others it has to keep some bits for every entry, for ever. Refusing what it cannot check would end every trainer that was only idle.
Saving the last 65,536 checksums too would move the bound for a restart, and no more, at 400 kB for each flush of every shard. A mark for each connection, or each minute, would use up the 1,024 that checkpoints and deltas rely on.

That holds for a trainer that only reads. One that has written [is known by its writer](../retention/writer-of-another-log-passed-for-expired.md).

To tell a reader that it cannot be vouched for was tried: the shard refused every position whose checksum it had forgotten. After an ordinary restart that is any position before the last flush, so honest trainers
were refused too, and `a_resumed_pair_whose_wall_clock_catches_up_...` in `pair.rs` failed for that.

An idle trainer now asks each shard twice a minute where its log ends, until it has seen a milestone that covers all that it was told (`crates/cache/src/shard/watch.rs`). That leaves a reader that is paused or cut off,
one whose shard forgets the entry between two of those requests, and one that is idle for 67 million entries. The proof above holds for the first, which can do nothing. Asking more often would only shorten the second.

The kernel's notice of a new generation of its virtual machine is not used, since we had no such machine to try it on. For the same reason the leap of the wall clock is tested on the replica, and not on a real server.

## What it cost

About 25 bytes in each request and each reply. A long pause or a leap of the wall clock uses up one of a shard's marks, as a failover does.
A read of nothing every 30 s from an idle trainer to each shard, which goes on for hours if the shard is idle too.
One more CRC of each log entry on both holders. Up to 512 kB of memory for each copy of a shard, outside its budget, and about 6 bytes of its header for each milestone.

## The test

`a_shard_that_has_lost_what_it_acknowledged_is_an_error` in `crates/cache/tests/cache/outages.rs`, and the test after it. So are the two named `an_idle_reader_...`.
`test_a_trainer_that_is_newer_than_the_disks_notices_that_they_were_put_back` in `tests/cluster/test_control_calls.py`.
The tests of snapshots, clocks and pauses at the end of `crates/replica/tests/pair.rs`, and those in `trail.rs`.
