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

Each figure is one run, on 14 cores of a busy machine. [Performance](../docs/performance.md) has the runs on a quiet one.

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
so that one's parts arrive while another's answers leave. A trainer now notices a dead host one `step()` later, if it makes no lookup in between. The first three rows have the same digest.

## Forecasts: most urgent rows need no peek

A row is urgent if it cannot bear to lack one step. Every row that was never written is urgent, since it may be a new favourite. Last time I tried rules that [guess which of them are](planned-host.md#fewer-peeks-tried-and-not-kept),
and they cost quality. But a row can only lack a step if some host trains it in that step, and the hosts *know* whether they will, because they have the ids two steps ahead. The shard was guessing what its callers knew.

So a host's last part now lists the urgent rows that it will push in the next step, and the rows that it reads for the step after. When the round closes, the primary intersects all hosts' lists.
Only rows in both go in a first part, or are peeked at. All others are exactly as a peek would have found them. On the `f32` wire a job on `shop` gave the same digest before and after, with 95% of its rows peeked and with 32%.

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
pushes the others' urgent rows first all the same, but other hosts may then see those gradients a step late.

## Mistakes that the simulator caught

- I first kept a host's two bits with its *writer*. A writer can expire between the round and a repeated read, and seed 2 of `repeatable` then gave other bits. They are now kept by job and host.
- With a step queued behind the round, a host whose part was lost went on to the next round before it had heard that its job was over, and the others were told that they had stepped unequally. It now leaves at once.

## What is left

- **The links are 80% to 87% used.** A shard's cycle is four hops in a row: first parts, peeks, last parts with their replication, and the reads. Sending the last part before the peek is answered would save one,
  but a repeated peek could then find the round applied. Replicating first parts while they are staged would too, and was not tried.
- **Without a cap, the job is bound by processors, and no one thing is to blame.** Of embank's time in a job of 4 hosts, the codec has a quarter, the short names of ids 6%, and nothing else over 5%.
  A peek costs a server about 1 µs a row on a busy machine, of which decoding and adding up the first parts is a fifth. So decoding them as they arrive would gain little, and using those sums again when the round is applied 4% of a server's time. I built neither.
- **Reading gradients where they lie in shared memory** would save a host about 0.5 ms a step. I did not build it: a trainer could then change them after their check, and a push that its shard refuses ends the job on every host.
- **One host's wait is unchanged.** [planned-host](planned-host.md#rows-are-copied-through-the-agent) has its stages. The cure is still to put the next batch's cold rows where its trainer can see them while the model computes, and to patch only the hot ones after the step.
