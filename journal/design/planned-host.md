# A host that plans its steps

## The problem

At `9f143e4` one lock guarded a host's cache, and every decision about a row was taken under it while the trainers waited. A profile showed
up to 14 passes over each row's entry, and a fifth of the CPU in a thread pool that spun. From the last trainer's gradients until all had their
next rows took 4 to 50 ms, and more threads did not help. The same code also carried the staleness rules that [rounds and leases](leases.md) replace.
So the middle of the host was written anew, once, for solo jobs and for rounds. [host-step-measured](host-step-measured.md) has what that gained and missed.

The starting point was a prototype of a solo job with one table and no retries. Ranks and partitions met at five counters in shared memory,
ranks gathered rows from the agent's slab for themselves, and rows that were used once lived in an arena without an entry. It cut the wait
to a tenth. What follows is mostly the story of where I departed from it, and what that cost.

## A group and its partitions

The host has two kinds of state machine, and neither does I/O or reads a clock.

- The **group** is where trainers meet. It counts steps, decides when a call is accepted, and touches no row. It turns the calls into one ordered stream of commands.
- A **partition** owns the rows of some shards, for all tables. It gets every command, and shares nothing, so it can have a thread.

The reason is repeatability, more than speed. A synchronous job must give the same bits on 2 cores and on 32, so no result may depend on how shards are
dealt to threads or on when a reply arrives. With one cache for each *shard*, fed by one ordered stream, that holds by construction, and the simulator
can drive the very entry points that a trainer does. The prototype's counters in shared memory would have needed a second implementation for the simulator.

A step is done in two halves. The first does only what the next lookups need: it joins the trainers' rows, steps or pushes the hot ones, and
serves the next batches before they are asked for. The second half does all the rest while the trainers compute. `begin_step` and `finish_step`
in `crates/cache/src/shard/mod.rs` are those two lists.

## Rows are copied through the agent

[Arenas](arenas.md) have since removed the agent's two copies.

The prototype let ranks map the agent's slab and gather from it. I kept the old agent's rule instead: the agent trusts nothing in shared memory,
copies gradients out before it checks them, and copies rows in. A trainer that scribbles can then harm nobody, and a rank that is slow to gather
cannot hold a slot that the agent wants to reuse.

I took that for a small cost. It is in fact the main reason why the wait is far above the prototype's. Timestamps in one
typical step of `standin`, with four trainers of 8,300 distinct rows each, show five copies of 2 MB for each trainer in a row:

| Stage | ms |
|---|--:|
| The trainer copies its gradients to shared memory | 0.4 |
| The agent copies them out, and checks them | 0.7 |
| The partitions plan the step, step the hot rows, and gather all rows of the next batches | 1.7 |
| The agent scatters those into shared memory | 0.6 |
| The trainer copies them out | 0.35 |
| Four wake-ups | 0.45 |

Only an eighth of those rows are hot, so most of this could happen while the model computes. But a lookup fills a buffer that its caller brings, and so the last
copy cannot be made early. The next design should let the trainer gather cold rows for itself before its step, and hand over only the hot rows' gradients at first.

Tuning does little against copies. Asking memory for a row 20 rows ahead in place of 8 shortened the wait by 3% to 9%, in four pairs of runs on a busy machine, and was kept.
Asking for it in the second-level cache, as the servers do, made the wait 7% to 10% longer than at first.

## Every row has an entry

The prototype gives a row that is used once no entry, only a place in an arena. That needs two kinds of row everywhere: in reads, in retries, and in
the calendar, since under leases a row that is used once still has a due step. I gave every row an entry, which lives as long as something pins it:
an announced batch, a read, a push or the calendar. Only a solo cache also *keeps* rows, and evicts them.

That made allocation the first bottleneck. Three versions, on `standin` with four trainers on a busy machine:

| Floats of a row | Commit | What the profile showed |
|---|---|---|
| A `Box` for each | `6046c91` | `malloc` and `free` took about 31% of a partition's thread |
| Boxes, recycled through a free list | `3b991bb` | Cache and TLB misses in their place, since the boxes were scattered and could not be prefetched without loading the entry |
| A pool for each width on huge pages, and entries of one cache line | `ec691ae` | Copies of floats, as above. Kept |

The pools keep the size that they once had, and that counts against the cache's `bytes`.

## When a solo cache keeps a row

I first kept every row from its first use, since there was room. That was wrong. A kept row is read with its optimizer's state and holds its
steps in a second buffer, and most rows of a young table never come again. Keeping a row from its second use (`3b991bb`) took `standin` from 1,293 to
508 bytes a sample, and from 39 to 24 µs of CPU. Those are single runs on a busy machine.

## What repeatability demanded

Each of these was a way for timing to reach the bits.

- **Answers wait for their step.** A row that is read ahead is parked, and enters its entry between two steps. Otherwise a lookup would see the old or the new copy by luck.
- **Nothing is evicted in a job of several hosts.** Leases end by themselves, and the calendar pins a row until then. If there is no room, a gradient is pushed at once, and whether there is room follows from ids alone.
- **A lookup that nobody announced uses `int8`, if the host has several trainers.** A `compact` row's rounding depends on its neighbours in the reply, and those would depend on which trainer asked first.
- **A lookup that times out is undone,** so that its repeat finds the same batch. The simulator found this one.
- **A flush is not repeatable, and a drain is.** A flush pushes held gradients whenever it is called. A drain takes empty steps until every lease has ended. Flushes are counted in `unrepeatable_events`.

## One cache for each job

The old agent served whatever came, and guessed who belonged together. Now a cache serves one job, or one client that has declared none, and an agent is
found by cluster, job and host number. This deleted the guessing, and lets tests play several hosts on one machine. It costs a process for each job on a host,
and a table's copies are dropped when it enters or leaves a job.

## A wrong guess that the audit caught

I reasoned that a host sees its own gradient within S steps, since a lease is shorter than S. But a row can be read again while the host still holds a gradient for it.
The new copy lacks that gradient, and got a whole new lease, so the wait could be nearly 2S. The audit saw this in 142 of 47,568 lookups, with no fault at all.
Now such a copy ends when the gradients that it lacks are pushed (`694241d`).

## Fewer peeks: tried, and not kept

A row that has never been written is urgent, so on a young table most rows take the slow path: 71% of a step's rows on `standin`, and 46% on `clicks`,
against the few hundred rows that I had expected. The shard is asked for each of them twice, and the trainers wait for the second answer.
Commit `2dc35f0` tries three rules that make a new row less urgent. Each cell is the rise in held-out log loss over synchronous training, with its standard error,
and the share of rows that were peeked at. There were 8 hosts and 3 or 4 seeds, or 24 for Frappe.

| | The calendar | First pace over the job's age; unwritten rows urgent for 12 steps only | The same, for a row's first occurrence only | Only the pace |
|---|--:|--:|--:|--:|
| MovieLens | +0.036% ± 0.005, 31% | +0.023% ± 0.008, 28% | +0.024% ± 0.010, 28% | +0.029% ± 0.007, 30% |
| `shop`, 4 M samples | +0.017% ± 0.004, 46% | +0.021% ± 0.007, 21% | +0.021% ± 0.005, 22% | +0.016% ± 0.005, 41% |
| `news` | -0.003% ± 0.003, 66% | +0.025% ± 0.025, 63% | +0.012% ± 0.023, 63% | -0.004% ± 0.004, 65% |
| `clicks`, the first 2 M samples | +0.120% ± 0.011, 42% | +0.108% ± 0.020, 30% | +0.120% ± 0.020, 30% | +0.126% ± 0.028, 39% |
| Frappe, at a rate of 0.28 | -5.5%, 98% | -5.4%, 97% | -5.3%, 97% | -5.5%, 98% |

The two middle rules halve the peeks on `shop` at no cost that these runs can see. But on `news`, where a new row can be hot at once, they make the seeds
disagree eight times as much, and that is the very case that urgency is for. Three seeds cannot settle it and the calendar is one rule fewer, so the calendar stays.
[Separate runs](leases.md#fewer-urgent-rows-tried-and-not-kept) of two such rules did find a cost of 0.03% there. All of these had a slack above today's default.
