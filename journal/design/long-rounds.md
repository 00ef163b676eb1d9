# Long rounds: a window is a stretched step

## The problem

The staleness bound bought no time. On loopback with a model of 43 ms, 13 peeked rows cost a whole round trip, and a server's pause cost its whole length. On 62 hosts [a step took 169 ms](short-steps-at-scale.md).
The design that answers this gives each shard a round in every fourth step, lets that round take four steps, and steps the few hot rows on the trainers. [The manual](../../docs/internals/windows.md) describes it.
This entry is about how it was fitted into the host's cache.

## The options

| Question | Option | Verdict |
|---|---|---|
| Where windows live | A second lane, with one dense table of rows for each window | Not built. It would be the cheapest for a row that is used once, but leases, expiry, flushes and losses would all be written twice |
| | The same entries and calendar, with every due step rounded to a turn | **Built.** An ordinary step is the case of a window of one step, so `plan`, `install` and the encoder have one path |
| Entering | An opening round that elects two lists and reads two windows | Not built. The second window's read would have to be decided before the first's leases are known, and the shard would need a second kind of round |
| | 2m empty steps | **Built.** They are ordinary turns, cost two round trips, and are staggered over the shards |
| Leaving | One round on all shards, out of turn | Not built, since it is a synchronised flush |
| | m empty steps, and then the usual drain | **Built** |
| A stride that doubles in place | | Not built. A job does that twice in its life, and can leave and enter again |
| Who ends a hot row's lease | The shard, in its answer | Not enough: a host whose copy is still good does not ask |
| | The host, at each turn, for both lists that it knows | **Built.** The shard's leases need not know which rows are hot |

## What the design had missed

- **A flush by one host.** Its sums of hot rows go as a plain push, and another host's move has the same gradients in it. They would count twice. Each part now says whether it has all of its window's sums, and otherwise the sums count in place of the moves.
- **The read bound.** A hot copy could hide any number of another job's writes. The copy with the higher version now wins, so a lookup is never older than the cache's own copy.
- **A late answer's lease.** An answer that is parked for window j + 2 can give a long lease to a row that is hot in j + 1, and lacks that window's move. So the leases of hot rows are ended again after the parked answers are installed.
- **Generations.** A host takes a claim for settled once a round under it has closed. In windows an older round can close after a new claim was made, so a step that changes a claim waits for the open round.

I first had the shard refuse hosts whose moves had different checksums. The model of the protocol showed that to be wrong in 25 of 150 seeds: if another job writes between two hosts' answers, their hot values differ through nobody's fault.
The checksum now covers only what must be equal: the rates, the hot ids and the summed gradients.

## The attack

A model that had not written it read the code, and then ran jobs on real servers and agents. Its main check needs no reference. With an accumulator of 2^40 and no damping, Adagrad is linear,
so with gradients of 1 a row's value counts its gradients. Every served row must then lie between the count of S steps ago and today's, and the final row must equal the count.

| What broke | Cause | Fix |
|---|---|---|
| The cache panicked, and lost all that the host held | A batch that is announced for a step beyond the entering drain is read during it, with leases that end in any step. Its rows then fell due between two turns. It took a short `write_bound` and a stride below the table's, or announcements over 62 steps ahead | Entering dropped every copy (commit `Drop every copy when a job enters windows`). The simulator found the same in the same minutes, and its fix stayed: a drain ends all announcements, and a due step is rounded to a turn |
| A table with `slack=0` took a step that was 25% short | A job leaves windows only after its first step on a new table, and a window's round damped that | A table without leases is never damped |
| A hot row's sum over 3e14 ended the job | Trainers stepped on sums of up to 1e20, and the shard refused the move's squares | Both bounds are in one place, and a larger sum counts on the shard |
| After a flush, the shards named no holder until a turn (the builder's lead) | The flush says that nothing is held, and the next steps say nothing. It takes fewer shards than the stride | The first step after it sends an empty push. That window's moves are void anyway |
| A dropped table could give hosts buffers of different lengths (the builder's lead, from reading) | The shard left its rows out | They keep their places, without floats |
| After a drop, lookups of the job's other tables raised too (the simulator's lead) | Leaving or entering announced the dropped table's batches again, for ever | That announcement is given up |

Reading found the second and third. The first came from the 25th of the random programs, and the reader had argued that no copy outlives a drain.

**What held.** About 120 random programs mixed flushes, evaluations, late announcements, evictions, reopenings, checkpoints and drains, at all strides, with tight bounds and on 1, 5 and 19 shards. No gradient counted twice or not at all, and no version fell.
26 pairs of runs had the same bits with and without servers killed, paused or all restarted, at votes, entries, closings and drains, on all wires, with `int16`, `ttl` and `min_count`.
So did single pairs through a rebuild, a move, an archive, a restart with frequent snapshots, a change of stride, a tight cache and a small `--memory`, and 14 pairs in which calls timed out and were repeated.
Two jobs on one table, uneven batches, a killed agent, and sums of NaN or infinity kept the counts. An outside restore, drop, reset or change of bounds raised. Jobs with no stride have the digests of 6778d184 in three settings.
A deleted row is not served from its hot copy after D, since its new era gives the cache's copy the higher version. A lookup between a failed step and its repeat shows that step, which promise 7 allows.

**Not tried:** cut links, a round near its limit of 240 MiB, signals amid entering or leaving, trainers in processes of their own, and malformed parts beyond the builders' fuzzing.
One false alarm is left: a shard for which a flush has nothing to send still names the host as a holder, until its drain or close.
