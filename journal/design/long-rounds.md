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
