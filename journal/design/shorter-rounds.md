# Shorter rounds

## The problem

The first version of [rounds](rounds-on-the-server.md) was exact and repeatable, and slower than the design that it replaced: 0.55 to 0.79 of its speed on capped links, which
were little more than half used. At 880 workers no thread was more than 0.4 busy. I had guessed that nothing overlapped a round, but had no timestamps from inside one.

So I added a timestamp to every stage on hosts and servers, and took the median over the steps of a run. Two small jobs on `clicks` steered the work:

    embank bench --workload clicks --barrier --workers 32 --hosts 8 --servers 4 --link-mbit 125 --steps 100
    embank bench --workload clicks --barrier --workers 8 --hosts 2 --servers 2 --shards 8 --threads 2 --batch 1024 --step-ms 30 --steps 120

In the first, the links are the limit. Its step of 129 ms was three phases in a row, though a link can send and receive at once:

| ms | Into the servers | Out of them |
|---|---|---|
| 0 to 40 | The last round, on its way to the backups | The same |
| 40 to 53 | Nothing: each host waits for the slowest shard's round | Nothing |
| 53 to 100 | First parts | Nothing until 84 |
| 100 to 125 | Nothing | Answers to peeks |

In the second, processors are the limit, and the servers took 24 of the 31 ms that workers waited.

## What was changed

Each figure is one run, on 14 cores of a busy machine. [Performance](../../docs/reference/performance.md) has the runs on a quiet one.

| | Commit | Capped: a step, and links used | Not capped: the wait | Rows peeked |
|---|---|--:|--:|--:|
| Before | `97fc4ba` | 129 ms, 63% | 31 to 35 ms | 91%, 94% |
| A frame for each shard; a server's shards work side by side | `4708e30` | 118 ms, 65% | 22 ms | the same |
| Each shard goes on when its own round is over | `afb4503` | 104 ms, 75% | 23 ms | the same |
| Forecasts | `6096c41` | 92 ms, 84% | 16 ms | 55%, 41% |

**A server's shards worked one after another.** A connection's task did the work that its requests caused. The slowest host's frame completes the first parts of all of a
server's shards, so that one task summed and answered for all of them, while the other threads slept. Now it only hands a part over, and each shard's own task does the work.

**A host sent all of a server's shards in one frame,** once it had encoded them all. So no answer could leave a server until everything had arrived. Now a shard's part goes when it is ready.

**A host waited for its slowest shard.** It accepted a step only when every shard's round was acknowledged. But the rule that makes reads repeatable is a rule for one shard: send a part
only when *that* shard has answered. Now a step is accepted while the last round is still being replicated, if the write bound allows it, and waits in each shard's queue. The shards drift apart,
so that one's parts arrive while another's answers leave. The first three rows have the same digest.
At first a trainer then noticed a missing host one `step()` later, which nine tests of failures objected to. So a step is queued only behind a round whose peek was answered, which shows that every host has taken it.

## Forecasts: most urgent rows need no peek

A row is urgent if it cannot bear to lack one step. Every row that was never written is urgent, since it may be a new favourite. Last time I tried rules that [guess which of them are](planned-host.md#fewer-peeks-tried-and-not-kept),
and they cost quality. But a row can only lack a step if some host trains it in that step, and the hosts *know* whether they will, because they have the ids two steps ahead. The shard was guessing what its callers knew.

So a host's last part now lists the urgent rows that it will push in the next step, and the rows that it reads for the step after. When the round closes, the primary intersects all hosts' lists.
Only rows in both go in a first part, or are peeked at. All others are exactly as a peek would have found them. On the `f32` wire a job on `shop` gave the same digest before and after, with 95% of its rows peeked and with 32%.
So did jobs of 8 hosts on `shop` and `clicks` under the final [lease rule](passing-the-gate.md), whose trials therefore still hold. Under `compact` only the random rounding differs.

The hard part was to keep every run's bits the same, because under `compact` a row's rounding depends on which message it is in.

| Way | Why not |
|---|---|
| Treat it as a hint, and peek at everything after a failover | The rounding would then depend on the failover. Rows cannot be rounded alone without losing the key rows, which bags need |
| The primary intersects the reads that it holds in memory | A new primary lacks the reads of hosts that were answered already. They would have to repeat them unasked, and one lost message would stall the job |
| Send the lists with the first part, and answer with the peek | It needs no state, but puts 6 bytes a row, and their hashing, on the one wait |
| Log the lists | 16 bytes a row, where a pushed row has about 30 |
| **Log the result: two bits a row** | Kept. A shard remembers them until the job's next round |

These were reasoned about, and only the last was built. The lists cost little on a `compact` connection, where an id that has just been sent is named by two bits. They took the first job from 505 to 515 bytes a sample.
On other wires they cost 16 bytes a row, less the 8 of each peek that is saved. The intersection is a Bloom filter, whose mistakes cost a peek.

If any host has announced no batch for the next step, it makes no forecast, and all urgent rows are peeked at as before. A host that announces some of a step's batches and not others
pushes the others' urgent rows first all the same, but copies that were read meanwhile may lack those gradients until their leases end.

## Mistakes that the tests caught

- I first kept a host's two bits with its *writer*. A writer can expire between the round and a repeated read, and seed 2 of `repeatable` then gave other bits. They are now kept by job and host.
- The Bloom filter hashed a row with its table's id, so two runs on one cluster had different false positives, and different rounding. The simulator gives every run the same ids and missed it. The tests on a real cluster did not.
- With a step queued behind the round, a host whose part was lost went on to the next round before it had heard that its job was over, and the others were told that they had stepped unequally. It now leaves at once.

A later review found three ways past a server's memory budget, which `crates/cli/tests/memory_budget/synchronous.rs` now tries:

- A connection that only hands requests over no longer saw their refusals, so nothing held it back. Two frames of tiny reads took a server of 256 MiB to 325. A refusal is now passed on at once.
- A forecast's short names were not counted, and one that is not compact keeps them. Forty staged parts took it to 357 MiB.
- The marks in an answer were not counted either, though a read of 20 bytes can get 256 kB of them. Five thousand reads took it to 642 MiB.

One dependence on other jobs remains. A shard keeps 2 MiB of overlaps, which is about fifty large jobs' worth. If more are training at once, a job may lose its own before it reads. It then peeks at everything, and so rounds differently.
The shard remembers the names of 1,024 jobs for longer, and tells such a job, which counts it in `unrepeatable_events`.

## More threads for a lone trainer

A converted model of 400 tables was slower than under the earlier design, which had a pool of threads. A lone trainer's cache took one thread for each server, and at most two, so that each server got one frame.
With `embank.local()` that was one thread, and it was busy for 175 ms of a step. With four, the step fell from 1.55 and 1.57 times plain PyTorch's to 1.13 and 1.14. Native workers at batches of 16 and 128 became 2% to 20% quicker,
for 3% to 19% more CPU. So a cache now takes at least four threads, if the machine has eight cores.

## What is left

- **The links are 80% to 87% used.** A shard's cycle is four hops in a row: first parts, peeks, last parts with their replication, and the reads. Sending the last part before the peek is answered would save one,
  but a repeated peek could then find the round applied. Replicating first parts while they are staged would too, and was not tried.
- **Without a cap, the job is bound by processors, and no one thing is to blame.** Of embank's time in a job of 4 hosts, the codec has a quarter, the short names of ids 6%, and nothing else over 5%.
  A peek costs a server about 1 µs a row on a busy machine, of which decoding and adding up the first parts is a fifth. So decoding them as they arrive would gain little, and using those sums again when the round is applied 4% of a server's time. I built neither.
- **Reading gradients where they lie in shared memory** (`40b6402`) should have saved one host 0.6 of its 4 ms. A trainer could change them after their check, so the partitions checked each as they used it.
  The wait *rose*, from 5.6–6.2 to 6.0–8.3 ms in six pairs of runs on a busy machine, and so did the CPU. The copy is one sequential pass, and the partitions then find the rows in the agent's own memory. In place they are scattered reads
  from small pages that another core has just written. Asking for huge pages (`MADV_COLLAPSE`) failed for most mappings, which were not aligned, and with it the wait was 5.4 to 6.4 ms. I kept the copy.
- **One host's wait was unchanged.** [arenas](arenas.md) tells how it was shortened later, and why gradients are now read in place after all.
