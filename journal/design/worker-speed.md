# What a step costs the worker

*Superseded by [planned-host](planned-host.md). The design described here was last in `9f143e4`.*

**The problem.** HET's cache made it slower than no cache, and cost its workers 3.3 CPU-s per million rows. Most distinct rows of
a batch are cold, so a cache that is dear for a miss loses more than its hits win. The aim was 0.3 CPU-s per million distinct rows for the whole worker.

**That aim is missed.** On a virtual machine with 8 EPYC cores, `standin` at dim 64 in `f32`:

| CPU-s per million distinct rows | No cache | 1 GiB cache |
|---|--:|--:|
| The cache's calls alone (`cargo bench -p embank-cache`, five runs) | 0.29 to 0.34 | 0.40 to 0.45 |
| The whole worker (`embank bench --workload standin --steps 600`, three runs, at 3e0cd86) | 0.84 to 0.90 | 0.67 to 0.73 |
| Samples/s in those runs | 118 to 126 k | 177 to 214 k |

The cache is faster than none, because a row that stays home also saves its copies through the socket. The profile is flat, and its peaks are waits
for memory: a cached row's values in `lookup`, and its values and gradient in `update`.

## The shape

Every row in use has one entry of 64 bytes, cached or not. A batch is hashed once, at its prefetch, and keeps its slots for the lookup and the update. The index is probed
64 ids at a time with prefetching, which no library map offers. A gradient that is pushed alone goes from the caller's array straight into the push. That push, which has to be kept
for retries anyway, is also where a fresh copy finds the previews that it lacks, so nothing is stored twice.

A separate, leaner path for cold rows was only reasoned about. The write bound counts their updates in flight, and their copies need previews, so they need an entry all the same.

## Tried

| Change | Result | Kept? |
|---|---|---|
| Huge pages (417f57e) | Run after run, with memory still backed by the host: 0.76 to 0.65 CPU-s. From cold, three pairs: `criteo` 481 k against 459 k samples/s, but `standin` 125 k against 148 k. First touch ran at 102 to 170 MB/s, against 1,300 on small pages, while the trainer waited | No (1524287) |
| Computing an unwritten row's value when it is served, and never storing it (d8dbb95) | 0.42 to 0.44 with a cache, as before; 0.33 to 0.35 without, a little worse. That commit also stopped prefetching the lines that an answer fills | No (3d62bfb) |
| Values and gradient side by side, for one page walk instead of two; prefetching 16 rows ahead instead of 8 | 0.43 to 0.46, one run each: no better | No, and never committed |
| Keeping no row at first sight, or every row | See [the policy](cache-policy.md) | No |
| No late read for a row that occurs twice by chance (4038394) | `visits`, 20 ms steps at 2 Gbit/s: p99 wait 28.7 ms to 2.9, and 72 k samples/s to 84 k. `standin`: 4% faster. Log loss at 64 workers the same to 0.002% on `criteo` and no worse on `visits`, two seeds | Yes |
| The late read in the next prefetch's frame (eefde44) | Frames to each server for each step, while rows are late: 1.96 to 1.05. Log loss at 128 workers 0.52915 and 0.52916 | Yes |

I took chance duplicates for the cause of `standin`'s waits too, and was wrong. Its hottest row occurs 800 times in a batch, so it is rightly read late for hundreds of steps, and each of
those steps waits for the worker's own pushes to commit. Sending the late rows' gradients first, in a small push of their own, should shorten that. It is not built.

## Naming a pushed row by its place in the pull

Only reasoned about. An id is 8 of a pushed row's 78 bytes in `int8`, and a place would be 2. But the log and the backup need the ids, so only one of the row's two trips into a server
shrinks: under 4% of the link in `int8`, and 1% in `f32`. For that the primary would have to remember every worker's recent pulls, and a push could no longer be sent again unchanged after a failover.

## Rows moved

16 workers on a new table, batch 512, default settings, with the budgets of 7c4628d. Per id looked up, with the final flush counted; one run each.

| | Steps | Distinct | Pulled | Pushed | Aim | Floor |
|---|---|--:|--:|--:|--:|--:|
| `criteo` | 1,500 to 3,000 | 0.34 | 0.085 | 0.099 | 0.10 | |
| `standin` | 1,500 to 3,000 | 0.61 | 0.306 | 0.348 | 0.38 | |
| `marigold` | 60 to 120 | 0.68 (calculated) | 0.546 | 0.589 | | 0.455 |

    embank bench --workload criteo --workers 16 --steps 3000 --warmup 1500
    embank bench --workload standin --workers 16 --steps 3000 --warmup 1500 --dim 8 --safety 2.75 --cache-bytes 300M --servers 1 --shards 4

To fit in 32 GB, the last two ran with narrow rows, and with the safety and the number of cached rows that dim 64 has by default. `marigold` makes 50,000 new rows a step on each worker, so it could
not run for long. Its floor is the share of ids that a worker sees for the first time in those steps, by calculation; over steps 1,500 to 3,000 that would be 0.32. `criteo`'s pushes have almost
no margin, and a slower machine sends more of them for `max_age`.

**Fat LTO with one codegen unit** was tried last, because iterator adapters showed up uninlined in a profile. In three alternating
pairs on `standin` with 2 servers and 4 workers it gave 207 to 225 thousand samples/s against 194 to 224, and the build took 142 s
in place of 52. It is two lines of `Cargo.toml`, and was not kept.

## With local steps and tight budgets

Version 0.2 costs the worker more, not less. On `standin` (10 M rows, `int8`, 2 servers, 4 workers, 1,000 steps), one run each on an overloaded machine, an id cost
452 ns in version 0.1. At `ee3d55e` it cost 736 ns without the model, though that includes drawing labels. Most of the difference is traffic: the tighter budgets moved 0.85 rows an id
where 0.1 moved 0.50. And a row that is kept but seldom hit costs three visits to cold memory in each step, at about 80 ns each, where one that passes through reuses a warm slot.

| Tried | Result | Kept? |
|---|---|---|
| Prefetching into L2 instead of L1, and 16 or 32 rows ahead | 79 to 88 ns a random row in a small test, whichever way | No |
| Asking for the pages of 64 copies in one tight loop, as [the shard does](shard-hot-path.md) | 0.72 to 0.93 CPU-s per million rows against 0.63 to 0.88, in three side-by-side pairs of `cargo bench -p embank-cache` | No, and never committed |
| Prefetching a row's buffer only if the step will use it, and a copy only if the answer replaces it | Not measured apart | Yes |

Not tried: giving a row that passes through no entry, and not keeping a row whose copy would seldom last until its next use.
