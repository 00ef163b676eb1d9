# Auditing the promises from outside

**The problem.** The simulator and the model test the protocol that its authors had in mind. They cannot see
sockets, timeouts, start-up code or the data folder, and they share their authors' blind spots. So the
[audit](../../testing/audit/README.md) was written without reading `crates/`: from the promises, the docs and `--help`.
Its results are in [docs/reference/guarantees.md](../../docs/reference/guarantees.md). This is how it came to be, and what it found.

## Choices

The alternatives here were only reasoned about.

**Rows that explain themselves, not a search for a linearization.** A checker in the style of Knossos searches
for an order of calls, which takes exponential time, and most of our promises are weaker than linearizability
anyway. Under SGD at rate 1 with a column for each worker, a row *is* its history, and each promise becomes
"what was certain by then must show now": a binary search. Seven minutes of records, 38 million checks, took
48 s on one core, and a counter-example is always one row and two calls. A count alone would let a lost update
hide behind a duplicate, so a second column sums random tags. SGD has no optimizer state, so a second table runs
Adagrad with one writer and a constant gradient, where the value follows from the version.

**A beacon, not synchronized clocks.** Promise 4 speaks of "acknowledged to anyone by T - D", so the checker
must compare times across machines. Vector clocks give order but no durations. NTP is what the audit is meant
not to trust. So each worker asks one beacon for its time five times a second, and each call gets an interval
on the beacon's scale that is certain to contain it, allowing 1% of drift. On one machine every host also gets
its own time namespace, thousands of seconds apart, so neither the checker nor embank can lean on a shared clock.

**Namespaces, not proxies.** A proxy ends TCP, so it hides what the kernel does with half-open connections,
which is where violation B was. With one outer process namespace, a run also cannot leave anything behind.

**Recovery is a write, then a status.** Just after a quick restart the status still shows the old, healthy map.
So the audit first has a new write acknowledged on every shard, and only then believes the status.

## What it found

No run without a planted bug has shown a wrong row. Every violation was a failure to come back.

| | Seed | What the record showed | Cause, and the fix |
|---|---|---|---|
| A | 12 | All servers killed, one returning with a disk two seconds old: two shards had no primary for ever | The map made the other holder primary before anyone knew that it was down too; once it had restarted, nobody could vouch for it. Fixed, together with a rebalancer that moved three shards in circles in the same log |
| B | 15 | After 0.9 s of TCP resets, three workers were stuck for 10 s while a new client worked at once. Refuted `max_age` | The server had seen the reset and the worker had not, in the middle of a handshake, whose timeout was 10 s. Now a handshake probes its path, on every kind of link |
| C | 0, 3 | One flipped bit in a server's identity file, and it never started again | The file now holds its value twice |
| D | 105, 108 | The same file deleted or destroyed | The server sets its replicas aside and joins as a new one |

Each was replayed after its fix with the same seed and stories. Replayed before their fixes, all four came back
in the same episode, which is more than we had hoped from a seed that only chooses faults. (Stories have been
added since, so today these seeds shuffle them differently.)

One was not fixed. In seed 212 a disk was wiped, and half a second later the other holder was killed and restarted:
three shards stayed down. That is the design's rule, since a restarted holder with no peer could have an old disk,
but it is an exception to "returns to full redundancy unaided". A coordinator could vouch for it from its last
report, but reports lag commits, so that is no proof. So it is listed as not promised, and the story moved
to the end of a run, where the shard must stay down and, after `accept-loss`, hold every acknowledged update.

Legal, but nobody would want it:

- **One disk full for one second made every trainer raise `UpdatesLost`,** though three servers had room. Pushes
  are now retried for half the client's timeout, and a full server's shards are moved. Most of the audit's workers
  have a timeout of 1.5 s, so they still report losses there, which keeps that path under test.
- **A drained server that was silent for a second was forgotten,** and if it then spoke it joined as undrained, to be
  given shards just as its operator switched it off. The map now remembers.
- **After two servers restart, a third may hold a copy of every shard** until rebalancing catches up.

## Where the audit was wrong

- **It missed `no-fencing`.** Its partitions cut a primary from its backups too, so there was nothing to fence. It
  took a primary and some workers that are cut from the coordinators *only*. Two such stories are now in every run.
- **It caught `default-row-on-timeout` under promises 3 and 7, not 6.** We had assumed that a made-up row would
  carry version 0; it carried the real one.
- **It caught `in-flight-uncounted` once and missed it the next time.** A worker that is cut off blocks in its lookup,
  and reached the write bound only by luck. Now a lookup that times out is followed by twenty updates.
- **It blamed promise 9 for a killed worker's last call,** which never returns. Now that call ends with its maker.
- **Workers left after `UpdatesLost` and were not replaced,** so the rest of those runs had little load.
  The only sign was a count in the summary. They are replaced now, and their reports are held against the table.
- **Faults "during" a copy or a checkpoint were timed by guess,** and such a copy takes a fraction of a second. Now
  links are throttled, the fault waits until the status shows a copy, and the summary counts those that hit.
- **"Other shards go on serving" killed a server that held all eight shards** (seed 113). It now takes the least loaded.
- **Seeds 517 and 519 reported three processes that stopped without cause.** They died of SIGHUP at one moment, in two
  sandboxes: the shell that had started the campaign in the background ended while exactly those three were paused.
- **On separate machines it demanded a destroyed machine back within a minute.** It now demands two copies of
  every shard on those that are left.

## Declared jobs

When rounds and leases replaced the training path, the audit was extended by someone who had again not read the implementation.

**The jobs share a cluster with the old workers.** The alternative was a second, smaller harness. This way every scenario strikes every job,
and each job is a stranger to five others, which is what promise 9 is about. The price is about 35 more processes in a run.

**No barrier, and short timeouts.** Under DDP a barrier hides much of the timing that promise 10 claims not to matter. Here only embank keeps
the trainers in step, they pause at random, and most have a timeout of 1.5 s, so that a fault makes them repeat their calls.

**The calm run comes last, on another cluster.** A twin table on the same cluster would meet the same faults, and agree with a wrong answer.

| | Seed | What the record showed | Outcome |
|---|---|---|---|
| E | 0 | A free-running trainer's own update was missing from its lookups for up to 26 steps, with S = 16. No fault was needed | Fixed: a copy now ends when the gradients that it lacks are pushed |
| F | 100, 102 | The same in a synchronous job. A row was read anew while the host held a gradient for it, and the new copy got a whole new lease | Gone after the same fix |
| G | 101 | With a timeout of 1.5 s, one error blamed all eight shards and did not name the paused host | [Fixed later](three-small-defects.md): shards said whom they waited for only once a round was a second old |

Five of the new rules were wrong in their first runs, and asked for more than is promised:

- A restore was expected to empty a table that was created after the checkpoint. It is documented to leave it alone.
- The calm run's trainers, on their own cluster, were expected to get an error after the first cluster's restore.
- A `drain` was given one timeout in all. It takes up to S steps, and waits anew in each.
- A solo writer's copy was expected to match the shard's row of the same version. Its version includes its own steps, and only `read` is promised to match.
- A `slack=0` lookup was expected to include a round that a full disk had refused. The next `step` raises, so that lookup trains nothing. A lookup whose gradients are accepted is still judged.

An independent check then found that the last three corrections excused more than the documents do. Each was narrowed, with a test that the wider rule fails:

- A drain's allowance under promise 9 had been multiplied by its empty steps too, to about 160 s, so a long drain could not break that rule. Now only its `timeout` is.
- Every solo writer was excused, but the exception is for tables with several writers. Now a solo job is judged unless an outside client writes its table.
- The `read`s of a batch whose step raised were excused along with its lookup. Now they are judged.

Seeds 400 to 402 passed the narrowed rules at the first try (`960c67b`, 87 faults). Only one of those faults was a full disk, and a trainer reads in 3% of its batches,
so that run says little about a `read` just after a refused round.

Three planted bugs were missed at first, because no scenario reached them: `serves-early-rows` and `peek-sees-last-parts` need longer runs, and `no-dedup`
in a synchronous job needs more lost replies. Even then it mostly ends the job without cause, and only sometimes doubles an update, so it counts there under promise 6. Two were never seen. With `joint-step-ignores-bound`, trainers that were cut off still stopped at exactly
S updates. With `plain-push-leaves-twin`, a leaving host's parts were gone before the paused host woke. Both were [caught later](restored-checks.md#two-planted-bugs).

## Full load, and what 0.2 added

A third auditor, who had not read the implementation either, compared the documents with what the records could refute.

| Gap | How it showed | What closes it |
|---|---|---|
| No restart ever loaded an extent | A flush takes 128 MiB of log in one shard, and the tables took 13 MB. `removed-row-returns` and `replays-over-newer-rows` were missed, even with a large table and a full disk | A scenario pushes a gigabyte to a few wide rows and then cuts the power. Both bugs are caught |
| The rules for retention had only upper bounds on what a row holds | By reading them: a shard that lost a living row's updates would have passed | A version names a row's life, and every read of that life bounds how many updates came before it. Those bounds must agree |
| A worker could report `UpdatesLost` at any time and pass | By reading the rules | A loss needs a full server, a restore, or the end of its job |
| Small tables and a light load | | `--large-rows` |
| Jobs with a retention, `int8`, free-running hosts on `compact`, deltas, TLS, congestion, full memory, an old map | | Four jobs, two readers and eight scenarios |

**Twins, not samples.** A record of every row of a saturating worker would grow by about 100 MB a second. Sampling would miss a fault in one row of a million.
So each audited row stands for thousands of ids that get the same updates, and a call records the few different states that it found among them. Every served row is judged.
The price is that twins lie on different shards, so one cannot be a witness against another.

**A delta is a slow read.** A reader's rows are judged as a `read` that began at `as_of`, so they needed few rules of their own.

These were found at `f33a013`. They were fixed, and [the same seeds were played again](#after-the-fixes):

| | Seed | What the record showed |
|---|---|---|
| H | 3 | A worker with D = 0 was served a row of the old history 13 ms after `restore` had returned. With two coordinators and servers that are 30 ms late, 18 of 50 such lookups succeeded, and 8 of 50 flushes. With one coordinator none did |
| I | 4200 | With the map lost and the servers not yet back, the coordinator said that an existing table does not exist. `export --follow` exited, and `client.table` raises `ValueError` |
| J | 4200 | A disk filled during a `drain`, which raised `JobEnded`. The documents give that error only for a trainer that left or hosts that disagree |
| K | 4200 | A lookup of 8,192 rows stayed stuck for 4.7 s after a spell of lost replies had ended. In seed 4203 two reads did, for 3.7 and 5.1 s. The cause is not known |
| L | 4104 | Twice the first timeout on a shared host blamed the shards, and did not name the paused host. The other trainer's, 15 to 70 ms later, did. Both came just after a failover |

**H.** A restore returned as soon as the map was stored, and we had only ever tried it with one coordinator, which tells the servers before it answers. A second one hears of the map when it next reads etcd.
A restore or an import now asks every primary until it has committed the new catalog. The same reproduction then served none of 50 lookups and acknowledged none of 50 flushes.

**I.** The coordinator already knew that no server had confirmed its map, and changed nothing for that reason. But callers searched its status for their table. They now ask for the table by name,
and are told to wait where the answer would be "none". Exports, checkpoints and restores wait for a confirmed map too.

Where the audit was wrong, or missed something:

- **Seed 4103 refuted `flush_interval` and promise 9** while three more audits ran on its six cores. For just that time a flush on a calm cluster took about 450 ms in place of 11,
  and one shard's writes stalled for 4 s. We take that for the machine's doing, and changed no rule.
- **A drain of 64 empty steps took 3.6 s on a saturated cluster,** and ended before the paused stranger woke. Such a run now judges each of a drain's steps by itself. Other runs keep the old rule.
- **Seed 4203 could not lose a shard at its end.** Wiping a large disk took 0.2 s, in which the other holder found a new backup, so `accept-loss` had nothing to accept. That holder is now paused first.
- **Two planted bugs show only in some runs.** `plain-push-leaves-twin` was missed again. `copy-outlives-row` refutes a job's rules only about once a second, so its trials are now longer.
- **`trusts-stored-map` was missed** until the coordinators came back before all servers did.
- **`forgets-map` shows neither here nor in the tests of a lost map on real processes,** which recover all the same. Only the simulator catches it.
- **`ignores-free-space` was missed** with full memory, and `checkpoint-misses-rows` by the readers of deltas. No planted bug lies in the exporter, the reader or TLS.

## Defects J and L: the wrong error in a job

**J: a full disk ended a job that had lost nothing.** In the record all four trainers got `JobEnded` in the 35th empty step of a drain, and then closed without an error.
No update was dropped: the refused parts had no rows, so there was nothing for `UpdatesLost` to count. A host gave up on any push that stayed refused, and a host that gives up on a part must leave its rounds.

| Option | Why, or why not |
|---|---|
| Document `JobEnded` for this case | It is true, but a job is thrown away for nothing |
| Raise `UpdatesLost` with a count of 0 | It reports a loss that did not happen |
| **Keep sending parts that have no rows** | Chosen. The call raises `Unavailable`, which names the full server, and the job goes on once there is room |

Parts with rows are given up as before. If only some hosts had rows, those get `UpdatesLost`, and the others wait for them as for any host that has left.

**L: a timeout did not name the paused host.** We took the two cases for one defect, but they had two causes. The coordinators' logs show a planned move of shard 4 in each.

- In one, the shard moved about halfway through the call, just when the host asked whom the round waits for. The host asked only once, and the new primary speaks unasked only after a second.
  The question now stands until the host's next step, and is repeated whenever the parts are sent. That also covers a round that opens after the question.
- In the other, the shard moved as the call ran out, to a server that had yet to be dialled. One unconnected shard made the message drop what the other seven had said, and it listed shards 0 to 2, which were fine.
  The message now gives both facts, and lists unconnected shards first.

The logs and the record have different clocks, which we matched only to about 0.2 s. So these causes are inferred. Each has a test that fails without its fix, and the second gives the recorded message word for word.

## A check of those changes

A fourth auditor, who had not read the implementation either, compared each changed test with the one that it replaced.

| Change | Was it as strict? | What was done |
|---|---|---|
| On a saturated cluster, each step of a drain was judged by itself | No. A drain that waited 2 s for a stranger in each of 62 steps would have passed. But the old rule was wrong there: in seed 4203, drains took up to 2.5 s with no fault at all | The whole delay counts again, less what the job's drains take while no worker is in trouble. The limit on one step stays. A story shows each of the two |
| Drains and flushes ran on another thread, in every run | No. Signals no longer reached a waiting call | They are on the main thread again, and the stopwatch has the other |
| The second holder is paused before the first is wiped | Yes. The coordinators' logs of seed 4203 show that each of the wiped server's shards had a new pair before the second kill, so none was lost | |
| Full memory may cut a job short, and two stories have a full disk | Yes. Only the new scenario is excused, and both stories still differ from their controls in one fact | |
| The short runs | Yes, but a trial of `trusts-stored-map` had been dropped from them | It is back, and catches the bug |
| A trainer with no free column only reads | It excuses nothing, but it could lighten the load unseen, where the run used to stop. It did not happen to the first table in seeds 4104, 4200 or 4203 | The summary counts such trainers |
| The test of a slow disk in `embank top` | For the server's name it was stricter. But a step's wait was given 5 s to show, in place of 2 | Two screens overlap, so both limits hold |
| Longer trials of `copy-outlives-row` | No rule changed. But a short run may miss that bug in a job, and only the workers that declare nothing show it at once | |
| The simulator's watch on retention was rearranged | Yes. It makes the same assertions on the same rows, in the same order | |

Most of the time that judging took went to one line, which searched the whole record once for each call. Without that, the record of seed 4203 gives the same counts for every rule.

## After the fixes

The same auditor played each seed once at `84cd502`, with the rules as tightened above (`ae38b20`). Two runs went side by side, on six cores each.
Their records were judged by the same rules, four tables at a time.

| Seed | Faults | It had shown | Now | Slowest recovery |
|---|--:|---|---|--:|
| 4200, with 4 million rows | 117 | I, J and K | No violation | 9.5 s |
| 4203, with 4 million rows | 116 | I and K | No violation. The last stuck call on the large table ended 0.6 s after the lost replies did, where it had taken 5.1 s | 10.2 s |
| 4104 | 118 | I and L | No violation, in 70 timeouts that had to name who was missing | 2.1 s |
| 4103 | 117 | Lateness, on overloaded cores | No violation, on cores of its own | 2.3 s |
| 3, the short run under TLS | | H | No violation. The reproduction served none of 50 lookups and acknowledged none of 50 flushes | |

What is still open:

- **Part of I.** With the map lost and the servers down, a running `export --follow` now waits, and `client.table` raises `Unavailable`. But a follower that is started then exits after 10 s.
  [serving.md](../../docs/guide/serving.md) now says so. The audit's exporters start on a calm cluster, so only the reproduction shows it.
- **J and L need a coincidence,** and a seed fixes the faults but not the timing. These runs may not have met it again, so the evidence for those two fixes is their own tests.
- **No fresh seed was played,** nor the campaign that a release needs, nor `make chaos-planted`. No job has been audited on separate machines.
- **The new allowance for a saturated drain** has been checked only by its author.
