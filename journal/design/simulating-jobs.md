# Simulating jobs

**The problem.** The host's cache was written anew for rounds and leases, and compiled before it had ever run. It promises
something that no check at a single call can see: a synchronous job gives the same bits whatever the timing, and through any
failure of servers. Tests on real processes reach a few interleavings a second, and cannot replay one.

## What is simulated

A worker in `testing/sim` is one host. It runs the real `Group` and `Partition`s through the calls that the client makes.

- **Chance is the scheduler.** The shards are dealt to a random number of partitions. Commands, replies and events wait in
  their queues for up to 20 ms, and a partition may take only the first of its mail. `Partition::check_invariants` runs after every turn.
- **A trainer sleeps until the group has news.** A call that is ready although nobody woke it is a failure. The real client
  polls now and then in any case, so there the same mistake would only be slow.
- **Calls time out,** often after 200 ms, and are made again. This found more bugs than any fault of a server did.
- **The workload follows from the seed and the trainer's place alone** (`workload.rs`), and all timing from another generator.
  It has one to three tables, hosts of one to four trainers, prefetches 0 to 3 steps ahead and wrong ones, gradient accumulation,
  empty steps, reads, flushes, drains, a learning rate that changes, and a second thread that reads.

The old simulator had two kinds of worker, and a flag for each mode. Now an undeclared client is a host with one trainer, and
`Mode` lists the kinds of run. `make sim SIM=--help` describes them.

## How a run is judged

1. **At every call,** as before: the read bound, the write bound, rising versions, and each of a host's own updates once. A version
   now counts optimizer steps, so the oracle keeps two counts for a row, and takes all parts of one synchronous round for one step.
   Three checks are stricter than they were. The read bound includes what the host *has been told*. The updates that died with a cache
   excuse only their own rows. And a version that was read twice must have had the same values.
2. **Against a calm run** (`--mode repeatable`). The job runs again on one server with no faults, other delays, other partitions, another
   name and other evaluations. Every value and version of every lookup and read must have the same bits, and so must the final rows.
3. **Against plain training.** Two runs can agree and both be wrong. So the recorded gradients are also applied by a loop of twenty
   lines, to every table that is documented to be exact. A synchronous job must equal it, and a solo job must come within 1e-4.

The gradients are noise, and do not depend on the values looked up. Letting them do so would spread any difference to the final rows, so
that those alone could be compared. But comparing every lookup names the first step that differs, and keeps the plain loop from amplifying rounding.

`tests/planted.rs` shows that each judge catches something: three dependences on the order of arrival by the second, and a
learning rate that every run gets wrong alike by the third.

## What it found

The seed is the first that showed the bug at the time. Seeds move whenever the simulator or the protocol does.

| Where | The bug | Mode and seed |
|---|---|---|
| Shard | **A deadlock.** Reads that waited for a round filled the queue of held reads, so the one host that the round waited for was refused its lookup for ever. Held reads are now bounded by what they wait for | `repeatable` 5 |
| Shard | The first repair of that took a read for ready if a new primary did not know its writer yet | `restarts` 313 |
| Shard | A free-running read lacked its own host's previous part, if that was logged just after the read came | `free-running` 50 |
| Shard | A free-running host that restarted while its old part was staged was refused for good, and lost updates | `free-running` 11 |
| Both | With `max_read_delay=0` hosts held nothing back, but shards still stepped rows at their lease's mean rate, so training was not exact under a schedule. A part now says that it is exact | `repeatable` 244 |
| Host | Rows that were gathered in advance were served more than R behind a version that another trainer had been shown since | `exact` 37 |
| Host | `max_read_delay` had lost its margin for a clock that runs slow | `free-running` 149 |
| Host | A lookup that timed out left a batch behind. After 32 tries that displaced an announced batch, and changed what the job read | `repeatable` 3 |
| Host | When a part with no rows met an unknown fate, nothing was reported. The host went on to the next step, and the job ended with a false complaint about unequal steps | `restarts` 33 |
| Host | A lost read was never sent again while later reads were being answered | `repeatable` 130 |
| Host | A lookup that overlapped a step got the row from before it, under the version from after it | `table-changes` 141 |
| Host | A step with gradients for a table that had just been dropped ended the whole job | `table-changes` 211 |
| Host | A thread whose lookup overlapped another's step could then be served older rows, which that step had gathered in advance | `free-running` 212 |
| Host | A new history went unnoticed if all of a cache's tables had been dropped. This one was found by reading, while looking into a seed that was stuck for another reason | |

It also showed two faults that were [mended later](three-small-defects.md): drains of unequal length after a change of bounds (`table-changes` 52), and an empty read
for each lookup that is repeated during an outage.

The fuzzers share a small driver of the same entry points. `agent` found that opening a table's id again under another shape broke
the cache's accounts. An exact read that was answered with too few rows made the cache panic. That was found by reading, since
`replies` missed it in 200,000 runs. It did find that a row sent without the optimizer state that was asked for did the same. These inputs are now seeds. In `replies` a real shard answers between the hostile replies, because
raw bytes alone would hardly get a host through a step.

## Wrong guesses

- I expected the first failures to be panics in the cache's bookkeeping of pins and slots. There were none. Nearly all bugs lay where
  one part waits for another: a bound, a timer, or something that is given up.
- I took the first read-bound failures for a check that was too strict, since the old one did not count what a host had been told.
  But the promise says so in as many words.
- I expected `PlainPushLeavesTwin` to apply a push twice. It cannot, since the log skips a sequence number that it has applied. What it does
  is let a round close without a host that has left, and the oracle needed a check for just that.
- The checks first took any lost update as a reason for a job to end. Naming the exact reasons showed the bug with dropped tables in one seed of six.
- Three kinds of "stuck" were the simulator's own: a host that had finished while the others began a new attempt, a job that started
  with no table, and one whose table never came back.

## What it does not cover

The agent's process, sockets and short names are outside it, and so are rounds that exceed 32 MiB and two declared jobs on one table.
A restore is only its last step: a new history in which one table is replaced. Where rows are removed under a worker, only progress and
the count of updates are checked. `flush_interval` is not checked here.
