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

A client with no such proof cannot know. That is so of a new one, and of one whose writer is newer than the snapshot, once the log has grown
past its last position. The second is a known issue: to close it, answers would have to name the mark of the epoch that logged that position.

## The test

`a_shard_that_has_lost_what_it_acknowledged_is_an_error` in `crates/cache/tests/cache/outages.rs`.
The test after it shows what is open.
