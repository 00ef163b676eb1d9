# Which rows the cache keeps

**The problem.** Most distinct rows of a batch are never seen again by that worker. Keeping them all pushes out the rows that
would be, and the hot set is neither known nor fixed. A training cache has a second cost that an ordinary one lacks: nearly
every row in it is dirty, so an eviction is also a push.

## With the cache full

Every policy here has the same clock hand, and differs in who gets in and in how many uses a row can save up. All are in aa8500c,
chosen by `EMBANK_ADMISSION` and `EMBANK_MOST_USES`. The figures are rows pulled / pushed for each id looked up, one run each, from

    embank bench --workload W --workers 8 --steps 1200 --warmup 600 --dim 8 --cache-bytes 12M

which is room for about 35,000 cached rows. Budgets were looser then than now. `visits` has users who come in visits, items that burst, and drift. The last column is `standin` with
`--drift-ids 2M`: every id gives way to a new one within 490 steps.

| Who gets in | Uses saved | `criteo` | `visits` | `standin` | Drifting |
|---|--:|--:|--:|--:|--:|
| Every row (FIFO) | 1 | 0.138 / 0.167 | 0.083 / 0.106 | 0.449 / 0.510 | 0.465 / 0.518 |
| Every row (CLOCK, close to LRU) | 2 | 0.124 / 0.132 | 0.073 / 0.087 | 0.436 / 0.460 | 0.451 / 0.471 |
| Every row | 4 | 0.121 / 0.128 | 0.072 / 0.087 | 0.433 / 0.453 | 0.449 / 0.466 |
| On its second sighting | 2 | 0.110 / 0.114 | 0.071 / 0.085 | 0.405 / 0.411 | 0.427 / 0.436 |
| **On its second sighting** | **4** | 0.108 / 0.113 | 0.071 / 0.086 | 0.402 / 0.408 | 0.430 / 0.439 |
| On its second sighting (close to LFU) | 16 | 0.107 / 0.112 | 0.075 / 0.089 | 0.402 / 0.408 | 0.439 / 0.448 |
| That, or at once if its version shows it popular | 4 | 0.107 / 0.112 | 0.070 / 0.085 | 0.401 / 0.407 | 0.430 / 0.439 |

Admission is worth 10% on steady traffic. I feared that it would lose on visits, where a row's second use comes at once, but it does not. Probably that is because the row is
usually still pinned by its first. A long memory wins nothing on steady traffic and loses on the two that move, so four uses it is.

I expected much from the last line. A row's version counts every worker's uses, so it is a far better sample than the worker's own. It gained under 2%, and it
would let a scan of old, once popular rows empty the cache. TinyLFU and S3-FIFO were only reasoned about: both are a frequency filter before a clock, as this is, and they add a
sketch or a second queue to a path on which every cache miss of the processor shows.

## While there is room

A gigabyte takes thousands of steps to fill, so this is what most runs see. `standin`, 4 workers, 600 steps, dim 64, two runs each:

| Kept at first sight | Pulled | Pushed | Bytes a sample | Samples/s |
|---|--:|--:|--:|--:|
| No cache | 0.616 | 0.614 | 11,278 | 119, 126 k |
| Every row | 0.326 | 0.359 | 5,710 | 171, 159 k |
| **A row with a budget of one round** | 0.341 | 0.356 | 5,770 | 220, 212 k |
| That, if its version is at least the number of workers | 0.361 | 0.370 | 6,096 | 218, 215 k |
| None | 0.367 | 0.375 | 6,206 | 187, 195 k |

Keeping every row saves pulls of rows that were never written, which have no payload anyway, and costs a quarter of the speed. So a row gets in at first sight
only if a copy of it would last.

## Using the prefetch queue

A worker that prefetches knows which rows its next batches need. Admitting those at once (3e0cd86, `EMBANK_LOOK_AHEAD`) changed pushes on `standin` from 0.413 to 0.412 at depth 1 and
to 0.409 at depth 8, and on `visits` from 0.090 to 0.089 and from 0.091 to 0.088. Pulls did not change, because a queued batch pins its rows and shares their reads already. Dropped.

## Bugs that the tests found

- **Rows that came in turn were never admitted.** The memory of sightings was direct-mapped, so two rows with one place wiped each other out on every pass. After the hot set
  moved, 35% of it stayed out for good. Now a sighting replaces a random one of eight (510d729).
- **A scan leaked in through a changing size.** Room is set aside for batches in flight. When I let that follow the batch size smoothly, each rise in the room let first sightings
  in and each fall evicted hot rows. It now changes only for a larger batch, or after hundreds of much smaller ones (9e22155).

**Left on the table.** That reserve is 16 batches, up to half of the cache, which is several times what a healthy cluster needs. It matters only to caches of under a hundred batches.
