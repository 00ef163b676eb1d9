# A restart copies no rows

## The problem

A rolling restart copied the whole cluster, which we estimated at 15 hours for 240 servers. We expected to need a new way for a returning copy to prove its history.
That was a wrong guess. A former holder already joined as a learner, cut its log back to the last index and epoch that it shared with the primary, and took the rest.
It only always lost the race against the copy to its replacement, which began after half of the copy's own time. So the change is one of policy, and no rule of safety has changed. The model needed no change either.

## The options

| Option | For | Against | Chosen |
|---|---|---|---|
| Wait minutes for any absent server | Simple | A lost disk leaves the shard on one copy for that much longer | No |
| An operator announces maintenance | Exact | Kubernetes sends only SIGTERM, and a forgotten switch stops all repairs | No |
| **Wait while the server is known to be on its way** | No command. A lost machine is replaced as soon as before | A machine that is taken away also sends SIGTERM | **Yes** |

A server is on its way while it stops, for 10 s after that, while it says that it is starting with the shard, and then while it has its rows and gains on the log.
Ten seconds is what a large shard waited already. Beside two whole copies it is 60 s. A copy that has begun pauses when the server shows up, so a late return costs only a part of it.
No wait outlasts 100 copies at `--copy-rate` or 15 minutes. Writes go on throughout, with a new backup that takes only the log. That log and the stopped disk are the second copy.

**The price:** a returning server whose disk is slow or damaged delays the copy until that shows, which takes 5 to 10 s or the loading up to the damage. `tolerates_now` is one less for the whole wait.

## Measurements

Four servers and four shards, with a development build on three cores of a machine whose load was 20 to 55. Each server was down for 1 s, under a synchronous job of two hosts. Times are rough.

| Rolling restart | Rows copied, over the table's size | Longest step, s | Training keeps |
|---|--:|--:|--:|
| Two copies of 592 MB, before | 2.75, 3.00 | 1.01, 0.59 | 0.77, 0.72 |
| First try: the learner must gain in each half second | 1.11, 1.08 | 0.18, 1.36 | 0.94, 0.81 |
| **It must gain in each 5 s** | **0, 0** | **0.08, 0.07** | 0.97, 0.97 |
| With archives of 474 MB: the returning holder's role goes by who is fuller | 0.50, 0.72 | 0.60, 0.73 | 0.82, 0.67 |

The first try passed the simulator. On real processes a server that loads needs over half a second for its first sync, and the copy that then began made it slower still.
A holder that was only paused or cut off still races the copy, as two older scenarios demand.

With archives, rows were copied by the balancing, which took the counts in mid-restart for lasting ones. A holder now returns in the role that it had, and a server with an unsettled shard gives and takes nothing by choice.

## How it is checked

`testing/sim/tests/sim/restarts.rs` stages a return with entries that were never committed, with a disk that was put back, wiped or damaged, a start that never ends, and the loss of the running copy during the wait.
It catches `keeps-uncommitted-tail`, `skips-damaged-extent`, `waits-forever-for-restart` and `copies-during-restart`. A disk that was put back has no planted bug of its own: its log is a shorter prefix, or shares nothing and is replaced.
The random seeds found a fault of ours: a server with an empty replica passed for one that was back, though it could not be the learner, and so held a copy up to the limit.
We planted a wait for a holder with damaged rows too, and removed it, since that learner is sent a copy itself and the shard heals anyway.

## The pace of a last copy

A copy gave way to any queue of 1 ms, even if the shard had no other. One shard of 592 MB was rebuilt under training, on the same crowded cores. Idle, it went at 426 and 371 MB/s.

| The queue that it may cause | MB/s | Training keeps | MB/s at 1 Gbit/s | Training keeps |
|---|--:|--:|--:|--:|
| 1 ms, as before | 230, 254 | 1.28, 1.18 (noise) | 67 | 0.92 |
| **10 ms** | 317, 367 | 0.91, 0.90 | 81 | 0.84 |
| 100 ms, so that it never gives way | 545, 496 | 0.56, 0.54 | 109 | 0.39 |

Never giving way costs training twice as many seconds as 10 ms or more, and saves a quarter of the time. So a last copy gets 10 ms, and all others still 1 ms. We did not measure 3 GB.

## An archive's log and base

**The log** grew for as long as bases kept being abandoned. A hard limit would stop training for a whole base. Instead each attempt may use half of the room that is left, and gets it as its rows are sent.
The limit is four bases, so a first attempt that keeps pace with the log slows nothing. After many abandoned attempts writes do wait for most of a base. So they do if `--copy-rate` is below the log's speed.

**The base** is now loaded once in 3.5 to 7 scrub periods, by the same switch that evens out roles. The archive asks for that, since coordinators come and go. It is skipped while the server lacks the memory, and a restart starts the clock anew.
A load shows that the files decode and replay. Digests are compared only for the entries that arrive meanwhile.

## The attack

A model that had not written it staged faults on real processes: one shard of 20 MB, a `--copy-rate` of 1 to 20 MB/s, and a writer whose rows were compared at the end. No run lost an update.

**What held.** A server that never returned, or returned with an empty folder, was replaced after 10 s, and after 60 s with three holders. A second loss cut those 60 s to 10. An old disk held nothing up.
The shard survived the loss of its running copy during the wait, with two holders and with three. A coordinator that restarts forgets the wait, so the copy begins early.

| What broke | Cause | Now |
|---|---|---|
| A server that crashed at each start kept the shard on one copy for 110 s. A shard of 10 GB would wait 15 minutes | Each start renewed the wait | Only the first start since the cluster was whole counts. The shard is whole after 4 s |
| With `--scrub-period 1`, an archive's disk use passed 1.2 GB and still grew, and steps took 5 s | Each load abandoned the arriving base, and a loaded third holder slows no write | A load falls due only between bases. It stays under 0.4 GB, and the longest step is 0.5 s |
| The wait filled the 400 MB disk of a new third holder in 8 s, and the shard then stayed at two holders | That server kept all the log while it was sent no rows | It trims the log while it waits, and its copy no longer pauses once it has begun |

**What remains.** With a `--copy-rate` of 1 MB/s under 55 MB/s of writes, a new archive joined with its log past the limit, and writes stood still for a whole base, which took 22 s. The manual now says so.
A learner that was dropped for a full disk kept its files, which [is mended](third-holder.md#a-would-be-third-holder-on-a-full-disk). So is [an interrupted copy's new start](interrupted-copies.md).

**The changed test.** The random faults with archives had gone from 40 seeds to 80 while their thresholds stayed at 10, because a count of coverage had missed its threshold. No promise had failed, and the 80 seeds include the 40.
But the test then asked half as much of each seed, so it was not as strict. Both thresholds are now 20, and the counts are 76 and 32.
