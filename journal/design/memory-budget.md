# Keeping a server within its memory

**The problem.** One frame of 371 KB, sent with a worker's token, killed a server. It held 200 reads that each
waited for one push, and then that push. The primary answered them all in one turn, 16 MiB each, into a queue
with no bound. No malice is needed: every read of a large `table.read` waits for the backup's word, and was
released in the same way.

## Why the first tests missed it

- **Each bound measured what came in, and the harm was in what went out.** Held reads were bounded by the size of
  their requests, and pushes by their size on the wire. A read can grow 29,000 times, and a push 28 times.
- **The rule for replies held on one path only.** A connection takes no more requests while it cannot send, which
  bounds the reads that are answered at once. Reads that wait leave that path. The comment claimed both.
- **Bounds were for one connection or one shard,** and nothing bounded how many there were.
- **The test of the budget asked the server.** It compared `--memory` with the server's own count, which left out
  all of the above. No test asked the kernel, and the simulator has no memory at all.

## The ways that were found

`cargo test -p embank-cli --test memory_budget -- --show-output` runs each against real processes with
`--memory 256MiB`, and reads the peak from the kernel. The attacks are sized to fail the test, not to do their worst.

| Way | Peak before | After | What changed |
|---|--:|--:|---|
| 60 held reads that one push releases | 970 MiB | 41 | A replica asks for room before it makes a reply. Without room the read goes on waiting |
| 40 workers that never take a large reply | 654 | 152 | Replies share one pool |
| 24 large frames that never end | 435 | 109 | A large frame is read only when a second pool has room for it |
| Two frames of two million tiny requests | 682 | 55 | Requests are decoded one at a time |
| 30 waiting pushes of 8 KiB, each in a frame of 15 MiB | 518 | 84 | A push that waits is copied out of its frame |
| Tables that are a little over one chunk each | 517 | 268 | Chunks that are made ready ahead are counted, and only large slabs have any |
| Eight `int8` pushes that make 375 MiB of Adam's rows | All taken | The rest refused | A push is logged only if it would fit on both holders |
| A worker's report of 30 MiB, to the coordinator | 277 | 8 | A worker may send a coordinator 64 KiB at a time |

Three more have tests of their own or are counted now: connections are limited in number, all of a shard's
snapshots share one bound, and writers count against the budget. A shard's queues shrink if its server is small
or holds many shards.

## Choices

**Who waits when a reply has no room.** We considered reserving room when a read arrives, which needs no change to
the replica. But the size of the feed is known only when the read is answered, so every read would reserve 2 MiB; and
a held read would keep room from the very push that it waits for. So the replica asks at the last moment, and
asks again every 2 ms.

**Pools must not let one worker delay another.** Frames and replies of up to 64 KiB never wait for a pool, and a
connection gets no further reply while 4 MiB of its own are unsent. When a pool is full, a caller that has moved
no byte for a second is disconnected. We rejected disconnecting the *oldest* holder: on a slow link every honest
frame is old, and none would ever finish. Slow callers have since been [kept to half of each pool](../bugs/jobs/slow-trainers-block-other-jobs.md).

**A push is judged as if all its rows were new.** Looking each row up first would double the index's work. The
price is that a very large push is refused a little before the budget is spent: when it could take more than its
shard's equal share of what is free. Pushes that could take under 1 MiB are refused only at the budget, as before.

**Buffers are on top of `--memory`, not part of it.** Otherwise a slow reader could make the server refuse writes
for good. Each of the two pools is a sixteenth of the budget, and at least 64 MiB.

On a busy machine, a server's processor time for a row was 1.28 and 1.46 µs before, and 1.15 and 1.18 after
(`embank bench --workload standin --rows 2000000 --servers 2 --workers 4 --no-cache`, development build). That is
noise: it shows only that the cost is not large.

## What is still not bounded by the budget

- A caller with a token can keep the slow half of a pool full by trickling bytes. That delays other slow frames, and takes no more memory.
- A connection may hold about 256 KiB outside the pools, and even the smallest server takes 2,048 of them.
- A backup that is still replaying its log is not waited for, so it can pass its budget by what it has yet to apply.
- The log's index takes 16 bytes for each entry on disk, and an operator's transfer 4 MiB.
- The coordinator has no budget. A caller that takes no answer holds one for 30 s.

## Sums that stopped growing

The same review found a limit of another kind. Adagrad's `f32` sum drops any term below 2^-25 of itself, so on a hot
row the rate stopped falling. No test had taken more than fifty steps on one row against exact arithmetic.

| The rate over the exact one, after so many steps | 2^24 | 2^26 | 2^28 |
|---|--:|--:|--:|
| Plain addition | 1.0125 | 1.0734 | 2.0902 |
| Small terms rounded stochastically | 1.0000 | 1.0000 | 1.0001 |

A second float for each sum, as in Kahan's summation, would be exact, but would make element-wise Adagrad's rows half
as large again. Stochastic rounding takes no memory, and its noise is a hash of the step's arguments, so replicas
agree. A step on 64 floats went from 45 to 53 ns for row-wise Adagrad, and from 30 to 47 ns for element-wise
(one run each, on a busy machine).

I expected that hashing in the row's value would also make it right for gradients that repeat to the bit, such
as ±1. It does not: the value keeps returning to the same few numbers, and far past 2^24 steps the sum grew at 6% of its true pace.
No function of the row alone can count equal steps. Adam's bias corrections had the same stall, 0.03% short of 1 at
`beta2=0.9999`, and now round up.

## Later: asking the kernel

Above, buffers were on top of `--memory`, and five kinds of memory were not counted at all. Counting each would never end, since the allocator keeps some too. So the server now reads its
resident size twenty times a second, adds what its pools could still take, and gives the rows what is left. Rows are still counted exactly, since a push must be judged before it is logged.

We did not reserve a fixed share instead. An eighth would have taken the room that a lost server's copies need on servers that are 80% full. For the same reason each pool is now a 128th of the budget.
A slow reader cannot make the server refuse writes, because the pools count as full from the start.

**Small servers are let off.** I guessed that a server needs at most 256 MiB besides its rows. A test with a budget of 87 MiB then refused writes: the pools are 160 MiB, and the process and the
allocator had over 100 more. A budget is now let off 1 GiB less an eighth of itself, so the limit is strict from 8 GiB on. Memory that appears after the rows have filled the budget, such as new connections, can still pass it.
`tests/cluster/test_full.py` holds the count against the kernel's, to 4 MiB.
