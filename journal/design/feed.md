# The feed, against asking every time

*Superseded by [planned-host](planned-host.md). The design described here was last in `9f143e4`.*

**The problem.** A copy has to be dropped when its row has moved on. HET finds that out by sending every id to its
shard at every step, hit or miss. So a hit still costs an id each way and a probe of the shard's index, and a shard's
work never falls below that of having no cache.

**The options.**

1. *Conditional reads alone* (HET's way). It is still there, as `embank bench --no-feed`.
2. *A list on each shard of who caches what.* Only reasoned about: at 880 workers it is a bit for every worker and
   row, it must be replicated or rebuilt at failover, and dead workers leave entries behind.
3. *A feed*: shards announce rows that pass a mark, to everyone, and keep nothing for any worker.

## Measured

`embank bench --wire int8`, with and without `--no-feed`, at 417f57e. Two servers and all workers shared 8 cores. One
run each, so speeds are good to perhaps 10%; the counts repeat to 1%. Ids are for each id looked up.

| Workload | | Ids checked in vain | Ids announced | Bytes a sample | Servers' CPU-s per million rows | Samples/s |
|---|---|--:|--:|--:|--:|--:|
| `criteo`, 16 workers, dim 64 | asking | 0.232 | | 548 | 0.40 | 638 k |
| | feed | 0.007 | 0.030 | 486 | 0.32 | 711 k |
| `criteo`, 128 workers, batch 128, dim 16 | asking | 0.253 | | 495 | 0.35 | 588 k |
| | feed | 0.026 | 0.072 | 436 | 0.29 | 638 k |
| `standin`, 8 workers, dim 64 | asking | 0.251 | | 2,042 | 1.06 | 145 k |
| | feed | 0.012 | 0.068 | 2,015 | 1.04 | 145 k |
| `storm`, 32 workers, dim 16 | asking | 0.520 | | 1,329 | 0.44 | 179 k |
| | feed | 0.001 | 0.059 | 1,038 | 0.37 | 187 k |

The feed saves 11% to 22% of the bytes where most rows are hits, and next to nothing on `standin`, whose cost is
cold rows. That is less than I guessed: an id is small beside a row, even in `int8`, and the shard's batched probe
is cheap. The feed stays the default, and it is what lets one round trip vouch for a whole cache when the news gets old.

**It has a cost in staleness.** A row that is asked about is fresh as of its own prefetch. An announced row is heard
of in one prefetch's answer and replaced by the next, so it lags by one step more. In the 128-worker pair above,
held-out log loss was 0.5334 with the feed and 0.5262 without; with 16 workers, 0.5289 and 0.5297. Those are single runs
under the first budget rule, which was too loose for hot rows in any case. It is a reason not to watch rows whose budget
is only a few rounds.

## What went wrong on the way

- **An announcement must not stall the batch at hand.** As first specified, a copy died the moment that it was announced.
  But the answer to every prefetch announces some hot rows of that very batch, so every lookup would have needed
  a round trip. Refetching at once in the background would double the frames. Instead an announced copy keeps the time
  up to which it was known to be good, and serves the batches that already asked for as long as that is within
  `freshness`. The promise is the same. Both rejected ways were only reasoned about.
- **Two reads in flight name the same cursor,** so the second repeats the first one's news and would kill the copies
  that the first had just brought. Feeds are in log order, so the worker counts what it has heard and skips it.
- **Marks at multiples of the budget can be dodged.** A young row's budget grows all the time, and each new budget
  put the marks somewhere else. The test that a hit sends nothing failed on 8 rows in 100, which at version 400 still had
  copies from their first few updates. Marks are now nested: their spacing only doubles, so a copy never lags by more than
  the budget (3015c63).
- **A late read queued behind the next prefetch,** and took a frame of its own. See [the worker's speed](worker-speed.md).
