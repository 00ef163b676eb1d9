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

That fails if the machine's clock is put back too, and the log has grown past the trainer's position before the trainer asks. The process is then in a state that it
has really been in, and gets the inputs of an ordinary day. To tell the two logs apart at any old position it would have to remember something of every entry. A mark
for each connection, or each minute, would use up the 1,024 that checkpoints and deltas rely on. It is a known issue.

That is no proof that it cannot be fixed, and these have not been tried:

- Each reply also names a running hash of the log, and the primary keeps those of its latest entries. A trainer that asks again before its entry has left that window is refused, whatever the clocks say.
  Kept on disk for the writers' expiry or longer, at 8 bytes an entry, it would cover idle trainers too. It needs a field in `Landmark`, and the backup has to keep the same.
- A new mark when the wall clock steps against the monotonic one, or the kernel reports a new generation of its virtual machine. That covers only the hypervisors that do either.

## What it cost

About 15 bytes in each request and each reply. A long pause uses up one of a shard's marks, as a failover does.

## The test

`a_shard_that_has_lost_what_it_acknowledged_is_an_error` in `crates/cache/tests/cache/outages.rs`, and the test after it.
`test_a_trainer_that_is_newer_than_the_disks_notices_that_they_were_put_back` in `tests/cluster/test_control_calls.py`.
The three tests of snapshots and pauses at the end of `crates/replica/tests/pair.rs`.
