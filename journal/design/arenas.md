# Rows and gradients without a copy in the agent

## The problem

The [planned host](planned-host.md) left the wait between two steps at about 0.75 of the old design's, where we had aimed for 0.2. Timestamps showed five copies of each trainer's floats
in a row, two of them in the agent. An earlier attempt to read gradients where they lie had made the wait [longer](shorter-rounds.md#what-is-left), and I had not understood why.

This page follows one job: a host of four workers on `standin`, with 8 shards and four partitions.

    embank bench --workload standin --hosts 1 --workers 4 --barrier --wire compact --threads 2 --shards 8 --steps 200 --warmup 50% --step-ms 15

All figures here are from 8 cores of a busy machine, and are single runs unless a range is given. [host-step-measured](host-step-measured.md) has the runs on a quiet one, **where the same job waits twice as long.**

## What was changed

| | Commit | Median wait, ms | Host's CPU for an id, ns |
|---|---|--:|--:|
| The old design | `9f143e4` | 8.5 to 10.2 | 777 to 867 |
| Before | `f33a013` | 4.8 to 6.3 | 734 to 738 |
| Arenas | `3a980b8` | 3.6 to 3.9 | 543 to 667 |
| Batches are joined ahead, and cold rows wait | `4da1e4e` | 2.9 to 5.1 | 599 to 693 |
| Bulk work gives way | the next | 2.3 to 3.0 | 573 to 689 |

**Arenas.** Each trainer shares one mapping with its agent, from which the agent takes buffers. Partitions write a batch's rows straight to their places in such a buffer, and read the gradients
where the trainer has put them. A lone trainer has the same arena in private memory, so there is still one path. It replaced a block of memory for each connection, and the pieces in which each shard used to return its rows.

The agent used to check a copy of the gradients. Now the trainer checks them as it writes them, and gets the same error. A trainer that spoils them afterwards must still not end its neighbours' job with a NaN.
So the loop that adds up a row's gradients takes any float that the check would refuse as zero. That is one more vector instruction, and needs no path for errors.

**Joining ahead.** The union of the trainers' batches follows from ids alone, so it is now made at the end of the step before. It changes no entry, so it can simply be thrown away if the step turns out to have other batches.
A solo host also knows then which rows the next lookups need. Only those are planned and stepped while the trainers wait. Planning fell from 0.25 to 0.04 ms a shard.

**Bulk work gives way.** The partitions were now done after 2 ms, but a trainer often got its rows after 4. A partition begins the second half of its step at once, and the kernel had put the waking trainer on that
partition's core, where it waited for a whole time slice. That is probably what spoiled the earlier attempt too: the sooner the first half ends, the more of the wake-ups meet bulk work.
A host now holds the second half back until the trainers have taken their rows, or for 4 ms. In six pairs of runs the mean wait fell every time, by 13% to 40%.
I first left synchronous jobs out, since their last parts have to keep slow links busy. But the 4 ms count from the beginning of the step, so on a slow link they are over before the peek is answered.
With 2 hosts on `clicks` and a model of 30 ms, the median wait fell from 6.6–7.1 to 4.8–5.5 ms in three pairs. With a model of only 3 ms and a limit of 8, one pair was level and one 11% slower.

Two smaller things were kept. A condition variable woke a host's callers one after another, about 90 µs apart, so they are now woken together. And loops asked memory for the row 20 turns ahead, and so never for the first 20.
With many shards or tables that is most of a list. Asking for them first took 3% to 15% off the host's CPU in five of six pairs of runs, and added 8% in the sixth.

A review found three faults in the first arenas (`c6c9503`). A lookup that was given up during an outage kept its buffer for as long as its order was queued, so retries took memory without end. A mapping that large buffers had once
filled had no room for small ones. And a lone trainer reserved 16 GiB even under `ulimit -v`. The simulator takes its buffers from the heap, so only the tests on real processes use one twice.

## What did not help

| | Result |
|---|---|
| A partition for each shard, 8 in place of 4 | The wait doubled, to 3.9 to 6.4 ms. With as many threads as cores, one of them always starts late |
| Huge pages for a shared arena (`14c96b9`) | 2.48 and 2.08 ms, against 2.45 and 2.43. It needs a recent kernel, an aligned mapping and more unsafe code |
| An arena for the arrays of a PyTorch step too (`22433a3`) | A rank of the scoreboard's job faults in about 2,000 pages a step, which costs a tenth of the step. I took them for our arrays. The count did not change: they are the model's own tensors. Setting `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` removes them |

## What is left

| Stage | ms |
|---|--:|
| The trainer copies and checks its gradients | 0.4 |
| The agent wakes, and recognises the batch | 0.15 |
| A partition steps the hot rows of two shards | 0.45 |
| It gathers the next batches' rows | 0.7 |
| Three more wake-ups | 0.4 |
| The trainer copies its rows out | 0.3 |

Two designs would shorten this, and I built neither. Gathering cold rows while the model computes needs a second pass over every entry, to see which have changed. From the stages above it would save 0.35 ms, or 0.1 on `clicks`,
for about 6% more CPU. Letting the model read and write the arena itself would save both of the trainer's copies. But then a tensor's life would decide when the agent may use a buffer again, and the gain is 3% of a PyTorch step.

In a job of several hosts these stages matter less. With 2 hosts of 2 ranks, the scoreboard's step took 23.6 ms against 13.8 with free rows. About 4 ms of the difference is work in the rank's own thread, such as removing duplicates,
expanding rows and summing gradients. About 4 ms is the model running slower beside the cache's threads, and 1.6 ms is the wait for rows.
