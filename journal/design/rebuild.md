# Rebuilding a lost server's copies

**The problem.** With [extents](extents.md) in place, a rebuild still took nine times as long as the disk needs for the same bytes. The aim was
twice, while training keeps 85% of its speed. We took that for a lack of speed, and planned to send the extents' files instead of scanning rows.

**It was the wrong diagnosis.** That figure came from three servers that shared one disk, which training alone kept full. With a capped link for each
server and training that leaves room, the same code needed only half the aim's unit of time, because eight copies go over different links. But it took 38% of
training's speed, or 53% on full links. Every copy ran at a fixed 200 MiB/s with 8 MiB on its way, in the connection that also carries the log. That is too
fast for 1 Gbit/s and too slow for a fast disk, and no other constant would suit both.

## Why extents are not sent

We did not build this. A running replica's files are 1.76 times its rows (measured at 100 M rows), so sending them takes at least 1.76 times the least
time, before anything is left for training, and it reads the primary's disk as well. It would save the primary's scan, which is a copy of memory in order. The work
for each row is on the receiver, which has to index the row either way. Checkpoints do not use extents either: those are fuzzy, differ between replicas and are deleted by compaction.

## Replaying while the copy arrives

A copy used to end with a replay of all that had been logged meanwhile, read back from the disk. The gentler the copy, the longer that would be. Now each
block says where in the log it was taken, and the backup applies the log up to there. A push to a row that has not arrived makes a wrong row, from nothing. That is harmless,
since the row's own block is still to come, contains the push and replaces it. This needs only what a replay needed already: that nothing outside a row depends on a row.

## The pace

`make bench-rebuild` kills one of six servers with links of 1 Gbit/s, under four workers without a cache. Each cell is the time over what one link needs for one server's
rows, and then training's speed over its speed before, failover included. All are single runs of 6 to 18 M rows. Those marked * shared their disk with builds, and paid about
5% of speed for polling the status, which the baseline did not. Differences of 0.04 are noise.

| Pace | Commit | Links a third full | Links full |
|---|---|--:|--:|
| Fixed rate | `b2497cf` | 0.46, 0.62* | 0.62, 0.47* |
| A window that follows the delay, as in LEDBAT | `7279bce` | 0.52, 0.86* | 1.78, 0.81* |
| That, and a rest of four times each delay | `7279bce` | 0.84, 0.92* | 5.3, 0.89* |
| That, and at least a sixth of a first sprint's speed | `0181bbb` | 0.83, 0.85* | 3.7, 0.78* |
| That, but a twelfth, and at least a third of the log's speed | `a970dac` | 0.79, 0.83* | 6.7, 0.74* |
| That, but a fifth, all of the log's speed, and a later sprint | `619506c` | 0.95, 0.94 | 1.98, 0.87 |
| **The same without rests** | `46f1fc5` | **0.49, 0.90** | **1.73, 0.79** |

- **A window alone never ends on a full or jittery link,** so a copy needs a least speed that scales with a link that it does not know. A sprint measures too little on a
  full link. There the shard's own log is the yardstick: it is a steady share of the link. A sprint serves where the link is idle but noisy.
- **Rests looked good, and were mostly noise.** On a fast link they made the copy crawl: one shard got 25 MB/s over loopback, and its log nearly filled our disk.
- **A bound counted in blocks became a bound on speed** once blocks could be small. The backup let 32 blocks wait for its disk, which at 32 KiB each is 1 MiB for each sync. It now counts bytes.
- **On full links the aim of 85% is out of reach by arithmetic** for six servers: five links carry 83% of what six did. Against the speed after the
  rebuild, training kept 0.88. The 0.87 in the table came from a run whose baseline was low.

Where the disk is the limit, a wiped server is refilled by one other, so eight copies share both ends. The time is over what its disk needs:

| Rows on the server | With rests | Without | With the bound in bytes |
|--:|--:|--:|--:|
| 16 M | | 2.54, 0.93 | 1.44, 0.90 and 1.55, 0.88 |
| 36 M | | | 1.52, 0.93 |
| 100 M | 3.08, 0.96 | 2.33, 0.96 | 1.80, 0.94 (at `8383388`) |

    make bench-rebuild ARGS='wiped --servers 2 --rows 100000000 --link-mbit 0 --away 0 --threads 8 --others-in-memory'

On links of 100 Mbit/s the figures were 0.44 and 0.89. Six uncapped servers on one disk healed 12 M rows in 1.7 s, at 0.91. That is 2.35 times the disk's time, but
the failover and the polling are a good part of so short a run.

## A server that comes back

A copy used to pause for a returning server, which [made that server slower to heal](failure-detection.md#a-wrong-guess-and-a-server-that-comes-back) than a wiped one.
The pause is gone, so the two race from the start, and the copy is cheap enough for that. With one shard of 8 M rows, and before the bound in bytes, it was whole after 22.1 s with the disk kept and 20.9 s with it
wiped, at 0.96 and 0.93 of training's speed. In the simulator a slow returner cost 4 s and now costs nothing. The price is that a rolling restart of large shards copies rows that are then thrown away.

## What is left

- A cluster with one shard for each server has one copy to send, and gets a fraction of the speed: those 21 s are eight times the disk's time.
- A returning server catches up slowly under heavy load, because it takes the log to its disk and reads it back between syncs, on one thread. Once, at 90 MB/s of log
  on a crowded disk, that took 85 s for 3 GB of rows. It no longer holds anything up.
- While a copy runs, both servers keep the log. The copy is at least as fast as the log, so that adds at most the shard's size, which is above the usual peak of the disk.
