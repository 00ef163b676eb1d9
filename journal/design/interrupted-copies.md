# An interrupted copy goes on

## The problem

A copy already outlived a lost connection, since its chunks are sent again until they are acknowledged. But a receiver that is silent for a second is taken for dead and loses its place.
Its successor then began from nothing, and so did the receiver itself if it was chosen again. With shards of 31 GB, a pause of 2 s could cost two more minutes on one copy.

## The options

| Option | For | Against | Chosen |
|---|---|---|---|
| Wait longer for a silent receiver | No new state | Commits wait for a backup, so training would stall. A receiver that is dead would delay the copy | No |
| Give the receiver a manifest of its part, and scan in the order of ids | It outlives any restart, and a new primary | A new stored format, and a scan that no longer follows memory, which is what makes it quick | No |
| Make the receiver the backup again | One copy at a time | Each further pause stalls commits for a second | No |
| **Both ends keep their part, and the receiver returns as the learner** | The successor starts as soon as before. Nothing is stored | Both processes must live, and the primary must stay | **Yes** |

The primary keeps the scan, the unacknowledged chunks and the log for 60 failure timeouts, or until another copy has overtaken it. It names the receiver in its report, so the coordinators guess nothing.
While the learner takes chunks and is ahead, the new backup is sent none. Its log still counts for commits.

**Safety needs one new rule:** no two scans share a name. A copy's number used to be unique only within one epoch, so it now includes the epoch. Each session's first message says which copy goes on, and the receiver gives up any other.
The log is compared as for any follower. Eligibility and commits are unchanged, so the model is too.

## What still starts again

- A restart of the receiver or of the primary, and any change of primary.
- An absence of over a minute, or one in which the successor got further. A cut between just the two servers keeps them apart for 10 s after it is noticed, so that pays only on large shards.
- A receiver that runs out of memory or disk, and a primary whose disk needs the kept log's room.
- An archive that is given the role of a full copy, or the reverse.
- A drain's or a balancing move, since the shard has all its copies meanwhile.

## Figures

In the simulator, a receiver was paused for 2 s when two thirds of a copy of 12 s had been sent. By the time that the shard was whole, the primary had sent 1.12 to 1.26 times the rows' size, as a backup, a third copy or an archive, in twelve runs.
Starting again takes at least 1.67.

`testing/sim/tests/sim/interrupted_copies.rs` stages pauses, cuts, a second failure and a new primary, and catches the planted `resumes-without-chunks-in-flight`.
It found a fault of ours. The primary offered a kept copy whenever no present one was further on, which is also true just after the successor has finished. A coordinator with an older report of the successor then recalled the receiver for nothing. An overtaken copy is now forgotten.

## Moves make way for a rebuild

New moves waited for a rebuild, but those under way went on. Twelve servers at 400 Mbit/s were whole 1.5 s after a loss, and 3.8 s after it if a server had just joined.
**That figure proved to be [the benchmark's mistake](measuring-the-last-code.md#a-newcomer-was-blamed-for-our-benchmarks-mistake):** a second loss takes as long with no newcomer, and this change left it as it was.
A move that only evens servers out is now given up if either of its ends sends or takes a shard's second copy. Pausing it would keep its part, but needs a new field in the map.

## The attack

Someone who had not written this aimed faults at it on real processes, with assertions on and shards of 15 or 100 MB. Nothing broke.

In 83 trials the receiver was a backup, a third copy, a new archive or an archive that took a later base. It was paused or cut off at its first chunk, midway or around its last, for 2 to 66 s.
While it was away, or just after, rows were deleted, expired and left on disk, and tables were dropped, made again and restored. The primary, the backup, the successor, the receiver or the coordinator was killed, `tolerate` was changed, or the receiver's disk was filled.
A copy went on in 42 trials. At the end all servers but one holder were destroyed, and in 59 trials that one was the receiver. Every row equalled what had been acknowledged, and every version equalled the primary's. In 51 that was checked again after a restart.
Four more trials gave no result, since they wrote while only one server ran.

| Also tried | Result |
|---|---|
| The primary is destroyed while the receiver is away with a part, 3 times | The shard is `lost`, and `accept-loss` does not take the part for a copy |
| The same when the receiver has just got the last chunk, 3 times | With the successor's log the shard is whole again, with every update. Without it the shard is `lost`, and the receiver's is the best copy |
| Six shards under a job in windows, with three pauses or cuts in each of 8 rebuilds, and then more losses | 12 copies went on, and every update was there once |
| While moves to a new server ran, another was lost, restarted or drained, or the new one was lost, 8 times | The copies were even again within 16 s, and the drains ended |

Not tried: several coordinators, disks that lose unsynced writes, and a primary whose disk needs the kept log's room.
