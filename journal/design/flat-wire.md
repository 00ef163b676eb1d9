# The wire of the flat step

At the size that embank is meant for, a host talks to 480 shards about up to 800 tables, and has about one row for each pair. Protocol 6 paid for every pair in every step:
a block, a list of short ids, a clock and a rate. A host sent 768,000 rates a step beside 22,000 rows, and every shard answered in a write of its own.
[The formats](../../docs/internals/formats.md) describe what replaced it. This entry says what else was considered.

A prototype without failover set the direction. CPU in ms a step, for 250 hosts on 120 servers, on a busy machine:

| | Host | Server |
|---|--:|--:|
| 800 tables, a block for each width, one reply for each server | 42 | 53 |
| The same with a block for each table | 65 | 123 |
| 26 tables | 41 | 46 |
| The same with a reply for each shard | 50 | 60 |
| The same with one shard on each server | 39 | 55 |

## A frame is only a compression

The plan had a frame with a header (job, host, step, rates), which its segments would share through a pointer. Cache, replica and simulator would all have had to know about frames,
and a retry after a failover would have had to take one apart.

Instead every request is complete, and its parts are cheap to clone. The connection's two ends leave out whatever equals the segment before. So the header travels and is checked once,
but only `HostEnd` and `ServerEnd` know that. It is the argument of [short ids](short-ids.md) again: no promise depends on a frame. Plain pushes, free-running parts and reads needed no types of their own.

Rates, generations and sets of tables are runs of consecutive table ids. A job with one rate has one run, however many tables it has.

## Blocks

A block has one shard's rows of one width and format, with runs that say whose they are. A single table is a block with one run. All of a push's blocks lie in one allocation, which the log takes as it is.
Old log entries are decoded into the same type, so a shard has one way to apply a round.

The digests of `f32` and `int8` did not change, which checked the rewrite against the old code. Those of `compact` changed once, because its rounding depends on a row's neighbours.

## Clocks

An answer gives the count of the job's rounds, and lists only the tables that something else has changed since the position which the host has heard of.

The plan listed each such table's *rise*. But a new primary does not know what a host has heard, and lists every table, and the bits must not depend on that.
So a table's clock of outside changes is absolute and replicated, and hearing it twice changes nothing.

## One reply

Three ways to decide when a connection's replies go:

| | Why not |
|---|---|
| Each at once | The prototype's 50 / 60 ms against 41 / 46 |
| After half a usual round, as planned | It needs an estimate for each job, and a timer that is set in every step |
| **When the frame's last awaited answer is there** | |

A refusal, any answer that was not awaited, or 16 KiB sends what waits. So large steps on slow links flow as before. A tick of 50 ms bounds the harm that a lagging shard does to the others' replies,
and in a steady job it never fires. The simulator runs the same `Gatherer`.

At first every answer waited for all others of its frame. But a host sends its last part only once its peek is answered, so a peek that shared a frame with a read for a later step could wait for the tick.
Now an answer waits only for those that are at least as urgent. We found that by reading, and have not measured how often it happened.

## An objection needs no entry in the log

The plan logged the other hosts' first parts as *void*: numbered, but not applied. That would have been a new kind of entry, and a verdict that must survive a failover.

But first parts are only staged until their round closes. So a shard that has heard an objection *refuses* the others' first parts, and each host makes its part anew, under the same sequence number, as that of a skipped step.
Nothing void is ever logged, and a new primary hears the objection again when the parts are sent again. This was modelled together with a change of members before either was built. The model holds, and fails with each of seven weakened rules.

## What the simulator found

It now cuts, loses and repeats frames between real ends, and has a mode with many tables of mixed widths and one with objections. Four planted bugs are caught:
a block that spans shards, an exception that is left out, one that is ignored, and an objected part that is applied. It found five real ones:

- A read for news outlived the end of its table's history, and the host was stuck.
- With `slack=0` on the compact wire, a run after a broken forecast did not repeat.
- After a host had left, "an objection is still possible" was taken for "go on".
- An answer that was no longer wanted acknowledged a push, but its news of an outside write was dropped, so nobody was warned. Two seeds in 4,000 showed it.
- A lane's count of overtaken updates could be seen before the loss that went with it.

## What a frame costs

`cargo bench -p embank-wire --bench frames`, four shards in a frame, on a busy machine:

| Rows for each shard | Bytes up | Host writes, µs | Server reads | Server gathers and writes | Host reads |
|--:|--:|--:|--:|--:|--:|
| 0 | 511 | 3.7 | 3.6 | 1.0 | 1.0 |
| 44 | 3,019 | 7.5 | 6.0 | 1.1 | 1.0 |
| 1,000 | 57,309 | 56 | 32 | 1.4 | 1.1 |

We feared that serde and protobuf would have to give way to a fixed layout. They did not: with 50 hosts or with 480 shards, this crate has 7 to 9% of the profile. The kernel has a third, of which waking threads is the
largest part, and the allocator about a tenth. So fields can still be added without a new protocol.

Nothing else stands out. Apart from waking threads and copying memory, no function has 3% of a server's time under 50 hosts. The next large gain must come from fewer exchanges, not from cheaper ones.

## Not built

Skipping first parts when no row is urgent. It changes training, needs the quality gate, and saved the prototype 3 of a host's 41 ms and 7 of a server's 46.
