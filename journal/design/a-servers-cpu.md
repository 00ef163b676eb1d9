# A server's CPU for a sample

## The problem

In [the run on 62 hosts](where-the-time-goes.md) a server spent 350 to 480 ms of CPU in each step, which bounded the job. The marks are shares of release 0.4.0's CPU (`6778d184`):
0.5 at a large job's shape in windows, 0.6 with 200 ids, and 0.75 to 0.84 with a round in every step. [We were at](long-rounds-measured.md) 0.83 to 1.0.

## The result: two marks of six are met

Both builds ran in turn, three times each, on a quiet virtual machine with 32 AMD EPYC cores and no AVX-512. Figures are the servers' µs for a sample, with both copies, in the order run. A share is a ratio of medians.
They include [the earlier work on rows](rows-in-vectors.md) and the lower cap on hot rows. Runs in windows have stride 4 and skip the ramp.

| Job | 0.4.0 | New | Share | Mark |
|---|---|---|--:|---|
| `long-fan-in`, in windows | 60.2, 54.0, 68.1 | 27.5, 25.0, 33.3 | **0.46** | 0.5: met |
| `long-120`, in windows | 166, 160, 149 | 128, 135, 143 | 0.84 | 0.5: missed |
| `long-tail`, in windows | 65.3, 56.2, 47.1 | 50.5, 45.4, 51.1 | 0.90 | 0.6: missed |
| `standin` | 28.1, 19.1, 20.5 | 14.9, 13.2, 17.7 | **0.73** | 0.82: met |
| `clicks` | 8.9, 8.3, 7.8 | 6.9, 7.3, 7.5 | 0.88 | 0.80: missed |
| `longtail`, mature | 67.2, 66.3, 52.8 | 55.0, 53.5, 62.2 | 0.83 | 0.75: missed |
| `flat-26`, in windows | 6.2, 5.9, 6.2 | 3.7, 3.9, 3.8 | 0.61 | |

The ranges of `long-tail` and `longtail` overlap, so those two show no gain. Runs of one build differ by up to a third, so the two marks are met with little margin.
`long-120` and `long-tail` ran for 64 and 32 steps, where the marks ask for 200. With only two hosts on 120 servers, the former mostly times messages and idle servers.
Outside windows the digests equal 0.4.0's, and bytes rose by 2% to 6%. **`long-fan-in` takes 11 times 0.4.0's bytes,** since 64 small hosts each get and sum 1,020 hot rows. Such a job should stay out of windows.

`make bench CASE=samples` runs all but two of these jobs. Those two are `embank bench --barrier --warmup 50% --seed 12 --data /dev/shm --threads 2 --servers 2 --shards 8 --workload standin` on eight cores, with
`--workers 64 --hosts 64 --cache-threads 1 --batch 20 --steps 200` for `long-fan-in`, and `--workers 16 --hosts 2 --cache-threads 3 --steps 80 --step-ms 30` for `standin`.

## What each change gains by itself

These ran on a machine with AVX-512 and a load of over 100, the old and the new build at once on four cores. A stage's figure is its share of `perf`'s samples, from one or two such pairs. Every digest stayed the same.

| Change | Gain |
|---|---|
| The answer of hot rows is built and encoded once for a round, and frames share its bytes | With 2,884 hot rows the servers fell to **0.68**, of which the changes below are about 0.05. With 8 hot rows, nothing |
| A read is a bit for each nominee, and short names expand without a branch | That stage 0.8, or 0.3% of the server. Bytes fell by less than runs differ |
| A new row is searched for once, and a move is noted with its row and not looked up for every row | That stage 0.81 to 0.88, or 0.9% |
| The plan of the sums prefetches its rows | That stage 0.7, or 0.3% |
| An answer's buffers are reused, and a request has fewer allocations | The allocator 0.83, or 0.8% |
| All but the first together | 0.95 in windows, from 0.92 to 0.98. With a round in every step, nothing that five pairs could show |

The nominees were never sent twice in full: the read already gave them short names. The rule that left out a read of exactly the nominees never applied, since a read has a shape and versions.

### Kernels for AVX2

They are safe code, and give the bits of the other two sets. These are ns for a row on the Intel machine, held to AVX2, as the least of 750 timings.

| Floats | Encode a push | Decode it | Encode a pull | Decode it |
|--:|--:|--:|--:|--:|
| 16 | 58, 46 | 28, 24 | 63, 50 | 32, 26 |
| 64 | 114, 92 | 60, 52 | 138, 109 | 77, 65 |
| 256 | 384, 328 | 215, 205 | 495, 405 | 296, 263 |

Each cell has the portable loops first. That should be 2% or 3% of a server, and **a whole job on the AMD machine could not show it:** `standin` took 14.9, 13.2 and 17.7 µs with them, and 15.3, 13.1 and 17.4 without.
Processors with AVX-512 and no VBMI2 now take them too. At 64 floats, the portable loops in wide vectors encoded up to 5% more quickly, and decoded more slowly.
The fuzzer compares all three sets, and found nothing.

## Turns

A shard's turn was its number modulo the stride. Shards are dealt out to the servers one by one, so with 30 servers each had two turns of four, and with 120 only one.
Now each quarter of the shards has one turn, which is even for any number of servers. It changes the digests of jobs in windows that have more shards than steps in a window.

Placing neighbouring shards on one server would have kept the digests, but done nothing for a cluster that exists. Both ways lose their evenness as shards move.

**Even turns cost CPU,** because a host sends each server four small frames for a window in place of one or two. So both were run on the quiet machine, with a throwaway switch that placed shards of one turn together.

| Job | Figure | Turns together | Even |
|---|---|---|---|
| 8 hosts on 4 servers with links of 200 Mbit/s | Thousand samples a second | 105, 105, 107 | **121, 128, 120** |
| | The servers' µs | 17.1, 14.1, 17.8 | 16.7, 15.1, 18.4 |
| No model, on 2 servers of four threads | Thousand samples a second | 411, 492, 418 | **440, 529, 466** |
| | The servers' µs | 16.0, 13.8, 16.0 | 17.1, 15.0, 16.1 |
| `long-fan-in` | The servers' µs | 28.0, 23.9, 30.5 | 27.5, 25.0, 33.3 |

Where servers are the limit, even turns carry 7% to 21% more, since receiving, applying and sending then overlap. Where they are not, that costs up to 9% of their CPU.
On the crowded machine, 64 hosts on four servers took 10% more on the servers and 8% more on the hosts.

## The distance from the floor

The floors have no cost for messages, leases or growth. They come to 180 ns for a row pulled or pushed, or 225 with all cores busy. On the quiet machine `standin` takes 590 and `long-fan-in` 760, which is **2.6 to 4.2 times the floor.**

These stages are from `long-fan-in` with few hot rows on the crowded machine, where they add up to 1.7 times that. So the distances are too large.

| Stage | For each | ns | Floor | Times the floor |
|---|---|--:|--:|--:|
| Parse, merge ids and plan the sums | Push, on each copy | 53 | 11 | 4.8 |
| Decode | The same | 52 | 25 | 2.1 |
| Add | The same | 22 | | |
| Find or make the row, lease, optimizer | The same | 190 | 114 | 1.7 |
| Find the row, lease, first values, copies | Pull | 330 | 58 | 5.7 |
| Encode | Pull | 81 | 57 | 1.4 |
| Sockets and wake-ups | Row | 140 | 5 | 28 |
| Envelopes, staging, the allocator, the runtime | Row | 380 | | |
| Short names, the election, the log | Row | 55 | | |
| A new table's pages, and reserving room on tmpfs | Row | 180 | | |

**Several stages are still over twice their floor.** No function of the envelopes' line has over 1% of the server, and the largest of any is 7%. We stopped because each change that we could think of was worth under 1%.
Messages should weigh less in a real large job, whose segments have about three times these rows.

With no model, a server of four threads carried **233,000 samples a second at 26 ids** (220,000 to 265,000) and **18,600 at 200** (17,500 to 22,900), as half of a replicated pair.
Those were new tables in windows, with logs in memory, and 21 and 228 rows moved for a sample. The servers kept 3.3 to 3.9 cores busy each.

## What failed, or was not built

- **Unary codes in words of eight numbers** (`529a1f52`). A profile had a sixth of the encoder in the slow path for long words. Shorter words avoided it, but encoded rows of 64 floats up to 30% slower, and gained nothing clear in a job.
- **Prefetching rows before ids are merged** made that stage 10% to 24% slower.
- **Sending a host only what it lacks of the hot rows.** It could add the trainers' moves to the last answer, if the shard proved that nothing else had changed the row. At 1,080 hot rows the answers are a computed 73 kB of a host's 800 in a step, which does not pay for that.
- A profile-guided build was not tried again, since it would complicate `make setup`.
