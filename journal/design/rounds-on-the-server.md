# Rounds on the server

The server used to guess which pushes belonged to one step (windows), who was training, and which copies had gone stale (the feed).
Now a push says which job, step and host it is of. This entry has the decisions that the shard and its primary needed for that.
[replication.md](../../docs/internals/replication.md#in-normal-running) says what they do. Most were settled by argument and by tests; the figures are at the end.

## Where a part waits

A part that waits for another host cannot be in the queue of writes, whose head blocks everyone. It cannot be in the log either: the peek would
then wait for two disks. So parts are *staged* in the primary's memory, and the rule that makes this safe is that **any staged part may be dropped**.
Exactly-once stays where it was, with the writer and its sequence numbers, and ignores the tag.

That leaves one question: when is a staged part removed, if its host sends it again as a plain push? Not when the plain push arrives, since a late
tagged copy could be staged again while it waits in the queue. It is removed when the plain push is *logged*, after which the late copy is a duplicate.
A late *last* part is not yet a duplicate then, so a last part is staged only behind its own first part.

A connection's end drops its parts. But a server can still be reading a frame from a connection that the host has given up, so a writer's parts
belong to the newest connection on which any of them came, and not to the one that spoke last.

## When hosts disagree

I expected unequal steps to need a grace period, because a host that lost its acknowledgement repeats step t while another is at t + 1. They do not.
Round t holds both hosts' parts or neither's, so the repeat is a duplicate and never reaches staging. Two *new* parts of different steps can never meet,
and the later one is refused at once. The exception is a deposed primary, whose staged round the job has long left behind. So a primary blames a
host, or asks it to go on waiting, only while it has its lease.

## When memory is short

Refusing one part of an open round for lack of room would keep the others' parts in memory for good. Taking every part and logging the round regardless
would break the rule that nothing is logged whose rows might not fit. So queue limits apply only to opening a round, and a round that outgrows
either holder's memory is refused to all its hosts together. The bound counts every pushed row as new, so it errs by up to the number of hosts.

A request now has a list of tables, and an empty item takes two bytes in a frame and over a hundred in memory. The list is therefore bounded while it is decoded,
and so are the ids that all of its short names expand to.

## The timer of a free-running round

It is 2.5 of the hosts' usual steps, as in the simulation, and 1 s at most. The obvious measure of a step, the time between a host's parts, feeds on itself:
if one host is dead and the others wait for their acknowledgements, each wait counts as a longer step, and all timers end up at 1 s.
So when the timer closes a round, its hosts' steps are counted from then. A test holds the wait between two and three steps for 49 such rounds.

## Counting updates

A version now counts optimizer steps, so the sum of versions no longer proves that each update was applied once. A count in each row would cost
8 bytes a row. A count for each table costs nothing, and a replay over a fuzzy scan keeps it right because it is taken from the entries and never from the rows.
It does not fall when rows are removed. A restore may change the number of shards, so it gives each table's whole count to shard 0. An import starts at 0.
A restore still checks itself by the rows and the sum of their versions, since a count that is copied proves nothing about them.

## What a checkpoint must hold

Rows alone do not resume a job to the bit. A lease depends on the table's peak rate and number of hosts, and a row steps at the mean of the last rates.
Every shard notes a round's rate, even if none of its rows is due, so all have the same history and the manifest holds it once. It is a list of the steps at which
the rate changed, cut to one lease's length: one item for a constant rate. `a_restored_table_gives_its_job_the_same_bytes_as_the_one_that_was_saved` also shows that the bytes differ without it.

A row's calendar takes the 12 bytes that its usage and its window's slot had: two floats, 28 bits of the step at which it last moved, and 4 for its period.
A step that lies ahead means that a new job has begun at 0. The row's pace is then judged over its period.

## What a row costs

`cargo bench -p embank-shard --bench hot_path 3000000`, here and at 9f143e4, in turn. The machine was three times overloaded, so the timer was changed to the thread's
processor time. Each figure is the best of seven runs, in ns for a pushed row, with the median in brackets. **Runs differed by up to twice.** Sockets, the log and syncs are not in it.

| Applying | 9f143e4: pushes, with windows | A round of 8 parts | A plain push |
|---|--:|--:|--:|
| Rows as in training, `int8` | 223 (342) | 161 (270) | |
| The same, `compact` | 289 (314) | 220 (349) | |
| Any row, with no duplicates, `int8` | 164 (236) | 138 (206) | 113 (171) |
| The same, `compact` | 239 (330) | 197 (306) | 176 (266) |
| Rows that all 8 hosts push, `int8` | | 31 (50) | |

So the best runs are at about three quarters of the old cost, which the medians do not confirm for `compact`. A row is probed and stepped once however many hosts push it.
Reads cost what they did, and a lease adds about 10 ns.

**A wrong guess.** I first shared only the sums between peeks, and took each row's step anew for every reader, thinking it small beside the read.
It was not: a hot row's peek took 103 ns against 45 for a plain read (5736f0c). With the stepped rows kept for the next reader it takes 58.

## What went, and may be missed

The primary no longer gathers pushes to share a commit, and replies no longer wait to share a frame. A round does both by itself. Hundreds of workers that declare
no job lose what [server.md](server.md#small-frames-commit-less-often) measured: gathering saved 40% of a server's time on tiny pushes, though it never raised the speed, and
shared frames gave about 10% more speed at 160 workers. That was not measured again.
