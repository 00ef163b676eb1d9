# A round that does not notice its tables

**The problem.** A shard's work in a step grew with tables x hosts. Each table had its own block in each part, its own sum, its own record of
rates and its own clock in each answer, and each part woke the shard. With 800 tables and 480 shards a server took 50 ms of CPU for a step of
220 rows. Under 250 hosts it took 1,917 ms.

Figures marked *busy* are from a 32-core virtual machine that had 50 to 140 runnable threads. Repeats there differ by a fifth, so they show
proportions and no more. [Performance](../../docs/reference/performance.md) has the figures of a quiet one.

## First, two restructurings

Neither changed a counter of the simulator, for 12 seeds in each mode, or a stored byte.

- **One scheduler** decides what the primary may log next. Pushes, rounds, sweeps and operators' entries each had their own conditions.
- **A table has three operations:** make some ids resident and look at them, change resident rows, and scan blocks. Nothing else knows where a row lies.
  The first takes ids of many tables, which is what let one pass prefetch across them.

## What replaced what

| Before | Now |
|---|---|
| Each part woke the shard | The thread that read it stages it. The shard runs when it has all first parts, and when the round is complete |
| A sum for each table, into which every row was decoded | Ids are counted first, so each row's last mention is known. A row that one host pushed goes from the decoder straight to the optimizer |
| A rate for each table in each part of the entry | One list of runs for the round. A part that names no new table costs a scan of its runs |
| Each table recorded every step's rate | Consecutive tables with the same past share a record. It splits when one differs, and joins again |
| Each answer had every table's clock | It has the job's count of rounds, and the tables that somebody else has changed since the host last heard |
| The whole catalog in the log for each new table: 43 MB a copy for 800 | The tables that differ: under 1 MB |
| A table mapped two chunks and filled an index partition of 16 kB | It starts on the heap with one bucket, and takes about 1 kB |

Entries of earlier formats are decoded into the new form. A round records the rules that it was logged under, so they replay to the same bits.

## What each later change gained

| Change | Measure (*busy*) | Before | After |
|---|---|--:|--:|
| Rows are looked up in windows of 512; the index is three quarters full, not seven eighths; vector compares; collapsing to huge pages is priced | `waits longtail`, ns a row (1,014 at `ab2880d4`) | 1,004 | 800 |
| Rates are compared without allocating; a peek reuses its buffers | `cost --shape 2 8 48 800 520 --mixed`, ms | 72 | 59 |
| A small round is not handed to another thread; an append and its sync wake the disk once | `cost --shape 4 16 2 1 260`, ms (1.4 at `ab2880d4`) | not told apart | 1.4 to 1.5 |
| A third fewer allocations for each segment | `cost 50-hosts`, as a share of `ab2880d4` | 0.79 | 0.75 to 0.85 |

The first helped because a new row goes to the index twice, and after a round of 50,000 rows the first visit had left the cache. The second was a
wrong guess put right: we took all hosts' rates to be the same bytes, but a host names only the tables that it trained in that step.

Two changes shorten a step and save no CPU. **Neither gain was measured alone,** since a busy machine's steps say nothing.

- A backup used to hear of a commit with the next round, and applied the last one before it could acknowledge the new. That is a third of a
  server's work, in the path of every answer. Now it is told once the primary has answered, if the entry has 16 kB.
- The scoreboard gave each server two threads, even on a host with six cores. It now leaves the default, under every build.

With all of these and the hosts' changes of the same hour, single runs on a quiet machine went from 245 ms a step to 160 on bags, and from 43 to 31 on
`gpu-pace`. A server's CPU on bags was 359 ms there and 165 on the busy machine. We suspect memory that the virtual machine had never touched, but did not show it.

## Each stage beside the machine's limit

Nanoseconds for a row of about 60 floats, from `cargo bench -p embank-shard --bench fan_in` (*busy*). Limits are plain loops on small pages, on the same machine.

| | 4 hosts, 4 tables | 250 hosts, 4 tables | 250 hosts, 800 tables | Limit |
|---|--:|--:|--:|--:|
| Check, close and decode the entry | 28 | 51 | 57 to 72 | |
| Apply, on each copy | 261 | 272 | 324 to 377 | 160 to 250: decode and add 60, probe and step 100 to 189 |
| Answer a read | 175 | 223 | 246 to 298 | 130 to 210: probe and gather 79 to 152, encode 50 to 58 |
| Fresh memory for a new row, on each copy | | | | 180. It is 27% of a server on `longtail` |

So 800 tables cost a third more than four, and work on rows is within twice its limit. Fresh memory took 2.2 to 2.6 ms for 4 MiB, whether it was
touched page by page or asked for with `MADV_POPULATE_WRITE`. Huge pages took 4.6 to 6.1 ms, and collapsing small ones 6.6 to 8.6.

A `ttl` or a `max_rows` on each of 800 tables adds 6% to 15% to a server under 12 hosts, and a `min_count` adds 55%.

## What is left: a round's fixed cost

**With hardly any rows, a server's step costs what it did:** 1.4 ms on four servers, and 3.1 ms when 120 share a machine and each starts with cold
caches. The aim for 800 tables was 3 ms with their rows, so it is missed by about half.

Eight replicas each have a log, a thread and two links. For each server, a step makes 40 file calls and, with the hosts' ends, 30 socket calls and 38
context switches. Of a server's CPU, 12% goes to futexes, 15% to TCP, 5% to `epoll`, 6% to files and 9% to the allocator, and no function of ours has 4%. A large gain needs
fewer of those things: one log and one sync for all of a server's shards, and one link in both directions between two servers.

## Quality on `compact`

Mixed blocks change that wire's bits. At 4514e65f, `python benchmarks quality "^NAME, 8 hosts$" --keep-rates` gave:

| | Pairs | Rise in log loss | Upper limit | Saving |
|---|--:|--:|--:|--:|
| shop | 6 | -0.012% | -0.010% | **1.15, under its 1.2** |
| search | 6 | -0.025% | -0.022% | 1.20 |
| news | 6 | +0.008% | +0.013% | 1.02 |
| rides | 16 | +0.008% | +0.021% | 1.07 |
| tutor | 16 | -0.010% | -0.003% | 1.04 |
| clicks, stopped early | 3 of 6 | -0.002% | | 2.03 |

`ab2880d4` saves 1.15 on shop too, in two pairs at the same rate. Real data, more hosts, schedules and free-running jobs were not run.

## Tried, or weighed, and left

- **`mimalloc`,** preloaded: from 3% slower to a quarter faster (*busy*), which is within the noise. The memory budget would have to be proved again.
- **A faster codec.** It is a tenth of a server, at 43 to 50 ns to encode a row of 64 floats and 28 to 34 to decode it. Fitting directions is 1%.
- **A table's hot fields side by side:** no gain that could be measured.
- **Heap slabs up to 64 kB:** the holes that they left as they grew were 16% of the memory of 2,000 small tables, and uncounted. The limit is 16 kB.
- **Syncing on the data thread when the disk is quick** would save a wake-up for each replica, and hang every shard when the disk stalls.
- **Touching a middling table's pages ahead** on another thread moves at most a tenth of a round's work off its path, and saves no CPU.
