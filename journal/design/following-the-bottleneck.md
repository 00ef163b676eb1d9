# What is left of a step: bytes, fresh memory and the chain

**The problem.** After [the flat step](speed-of-the-flat-step.md), `equal-250` was at 1.88 times all-to-all, 200 ids in bags at 1.37 and `many-tables` at 1.36.
We blamed bytes for the first, and the servers' work for the others. Both guesses were mostly wrong.

Figures marked *quiet* are from an idle 32-core virtual machine, and are **single runs**, which differed by a fifth. Those marked *busy* are from a quicker one with 20 to 90 runnable threads.

## Every byte of `equal-250`

Kilobytes of one host or server in a step, counted in the encoders and averaged over 140 steps. A quarter of a host's traffic stays on its machine.

| | To the primaries | To the backup | To the host | Share of our bytes on the link |
|---|--:|--:|--:|--:|
| 7,700 gradients: 24.5 bytes in a first part, 17.8 in a last | 153 | 153 | | 50% |
| 6,100 rows: 33 bytes in a peek, 25 in a read | | | 168 | 24% |
| Names of ids | 48 | 33 | | 13% |
| Counts, flags, versions and states | 26 | 11 | 29 | 10% |
| Envelopes, marks and acknowledgements | 8 | 5 | 6 | 3% |

That is 530 kB, or 17 ms of the link's 28.3. The dense gradients take 10.7 ms.

**But the link is not what the step waits for.** Going from 1 Gbit/s to 250 Mbit/s costs free rows 3.9 ms and us 4.6 (*quiet*). In the earlier runs it was 4.8 and 5.8.
So fewer bytes could win about 1 ms, and twice all-to-all needs 1.9. The rest of our distance from free rows is on the trainer's own thread, which has 3 ms more to do.

## Fresh memory

With 200 ids, three fifths of the rows that a step reads are new. A virtual machine gets a page from its host only when it first touches it, and that dwarfs the guest's own fault.
The rival fills its table before the clock starts. The same job, with the same build (*quiet*):

| The machine's memory | Step, ms | A server's CPU | Of that, in the kernel |
|---|--:|--:|--:|
| Never touched | 190 | 485 | 295 |
| Touched and freed before the run | 101 | 203 | 29 |

All-to-all took 245 ms on another such machine, so that is about 1.3 and 2.4 times. On `many-tables`, which ran later, touching the memory changed nothing: 117 to 171 ms, against the rival's 156.
There a host's cache, server and trainers want 450 ms of its six cores in a step. `scoreboard --why` now shows the kernel's share, which tells the two cases apart.

We did not give servers a large reserve of touched memory. It would move the cost out of a short run's timed half, and save nothing in a long one.

## What each change gained by itself

| Kept | Gain |
|---|---|
| An unwritten row has no copy. Its first values are computed into the trainer's arena | With the next, a cache took 130 to 165 ms on bags against 143 (*quiet*): not shown. It spares the memory of those copies |
| Short names are looked up in the index only while ids are out of order | Not measured alone |
| A read has flags only for unusual rows | The link of `equal-250`: 28.3 to 28.1 ms |
| A compact read offers no version of an urgent row | 28.1 to 27.9 ms, with the same loss to the last digit |
| An answer's rows are decoded without passing through memory | It removes a stalled load that was 4% of a lane on `many-tables` |

| Left | Why |
|---|---|
| The error of a gradient grows with the root of its samples, up to a tenth of its size | 0.4 ms less on the link, for 0.009% of log loss in one pair |
| A batch's rows in order of shard, so that a lane works on one stretch of the arena (`060b7a1c`) | A host's ns for an id, in two pairs (*busy*): 447 and 472 to 405 and 432 on `longtail`, and nothing on `clicks`. A trainer that does not prefetch would pay for the sort |
| mimalloc for objects of up to 4 kB (`5d87ca1c`) | Allocation fell from 10% of a server under 30 hosts to 8%. The cost is that of cold memory, whoever hands it out |
| Six lanes on six cores, not three | 99 against 101 ms on bags, and 124 against 122 on `many-tables` (*quiet*) |
| Small pages only | 103 against 101 ms on bags (*quiet*) |

## Overlapping the chain

Where rounds set the pace, a shard's step is one chain: first parts, peek, last parts, commit, answers. The last part cannot simply go with the first. It would let the round
close before a peek that is asked again, and its forecast needs the leases that the peek brings.

`a2861784` sends only the part's *floats* while the peek is awaited. The connection keeps them, and the part then points to them, so no replica knows of it.
It passed 1,200 simulator seeds, and the bits are the same whether or not the floats go ahead. Those of `compact` change once. A step in ms, in pairs (*busy*):

| | Without | With |
|---|--:|--:|
| Bags | 76, 69, 104 | 69, 70, 67 |
| `standin`: 8 native hosts at batch 4,096, 4 servers, 1 Gbit/s | 122, 143, 105 | 140, 110, 95 |
| The same at batch 512 and 200 Mbit/s, where the model sets the pace | 54, 59 | 55, 58 |

That shows no gain beyond noise. Nor did one run on 62 real hosts and 119 servers: 176 ms, against 158 and 174 without. So it is left out.

## Two bugs that the simulator found meanwhile

- **A stale lookup.** When a lookup ends, the trainer's next batch of that step is gathered early. If another thread of the trainer had handed the step over meanwhile, that was a batch
  of the *next* step, gathered before the host had taken this one. Now nothing is gathered for a trainer whose step waits.
- **A missed warning.** A primary with no report of which tables a writer trains acknowledged its pushes without naming others' writes. Now it names those of all tables.

## Why some jobs have other digests than `ab2880d4`

Of about 270 random synchronous jobs on `f32` and `int8`, ten gave other bits than that release. Each repeated itself, and each lookup was within its bounds.
All had leased tables, and pushed rows that they had not forecast: their prefetch was wrong or partial, or their cache was full.

Exact tables now take part in forecasts. A shard intersects forecasts with a Bloom filter, so its few mistakes now fall on other rows of the leased tables. A row that is marked by mistake
is peeked at, and not read ahead. That gives the same value unless some host pushes the row unforeseen, and then the peek sees that push a step sooner.

| 21 jobs of 12 or 40 tables that differ | Wrong prefetch | Partial prefetch | A cache of 100 kB |
|---|--:|--:|--:|
| As drawn | 8 | 10 | 2 |
| With leases for their exact tables | 0 | 0 | 0 |

With those leases the first ten agreed too. We found the filter's part by reading, and did not follow one row through it. No promise spans releases, so we changed nothing.
