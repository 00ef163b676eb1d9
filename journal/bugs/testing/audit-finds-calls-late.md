# `make chaos` refuted promise 9, with no wrong row

## How it showed

On a busy machine, while a worker of another job was in trouble, drains took 2.6 to 5 s, and now and then a lookup or a flush was stuck for as long.
Twice a timeout named a trainer of its own host in place of the host that was cut off. These had three causes, and only the first was the audit's.

## Slow drains: the cores

A drain takes 62 empty steps, one after another, and the rule gave them 2.5 s together. The audit's disks are in memory, so no sync is among them.
Four short runs on the same six cores, with more drains than usual, tell the two suspects apart:

| Load | Strangers | Cores idle | A thread's wait for a core | An empty step, at the median | Drains over 2.5 s |
|---|---|--:|--:|--:|--:|
| The audit's | None in trouble | 7% | 0.56 ms | 34 ms | 4 of 17 |
| The audit's | Cut off or killed | 7% | 0.49 ms | 26 ms | 2 of 21 |
| Three jobs | Cut off or killed | 27% | 0.10 ms | 3 ms | 0 of 8 |
| Three jobs, and 18 empty loops | None in trouble | 0% | 0.67 ms | 23 ms | 0 of 7 |

No step took over 0.3 s. So the pace follows the cores and not the strangers, and the rule convicted a drain that nobody held up.
One run keeps six cores busy, not four as its README said, and its servers' threads wait for a core six times as long as they run.

**The rule stays as it was, so judge lateness only with cores to spare.** Two replacements were tried, which allowed each step 50, and then 20, of the waits for a core that the kernel counted.
The first passed a drain of 20 s. The second caught the planted `waits-for-slow-worker` as often as the old rule, but let drains of up to 3.7 s through and still convicted a busy machine.
Neither was as strict, and both were taken out.

## Stuck lookups and flushes: a deletion that met a sweep

With three runs on six cores, single shards fell silent for 1.5 to 2 s while the others of their server went on. In 23,000 calls there were 276 timeouts.
With the workers' `delete` calls taken out there were none in 27,000, until the operator's own first deletion. A deletion waits until the log is quiet, and all
writes wait behind it, but the search for expired rows took every quiet moment first. That was a bug of embank's, which busy cores only made longer,
and it [is fixed](../retention/deletion-starved-by-a-sweep.md): the same three runs, deletions included, then had no timeout in 26,000 calls, and no call took a second.
The records of the first failures were not kept, so it is likely, and not proved, that theirs was the same.

The rule also counts the time between a lookup that timed out and the next as waiting, though a trainer takes steps meanwhile. That is how a stall of 1.5 s
was reported as one of 3.5 s. It stays, since nothing shows that the stall ended sooner.

With eight cores of their own, seeds 131000 and 131101, the second with `--large-rows`, held promises 6 and 9 through 245 faults at `c3accf4`.
At `994d16d`, with eight cores each on a machine that was otherwise full, seed 470000 held, and 470003 and 470101 did not. The drains that their verdicts show took 2.9 to 3.5 s, with no step over 0.12 s.
In 470101 most drains of those jobs took about as long, whatever the fault. Neither was run again.

## A flaw that is left in the rule

Under `--large-rows` a drain is allowed the usual pace of its job's drains, and that median takes in the calm repetition's, on an idle cluster: 6 to 8 ms a step in place of 70 to 80.
So such a run can convict drains that nobody delayed, as seed 100103 did 28 times. Leaving the calm ones out was tried and rejected: most of the rest fall amid servers' faults,
and would excuse a stranger's delay of 5 s. A sound rule would take the pace only from this cluster's drains outside every fault.

## The wrong name

That was embank's too: see [A timeout blamed a trainer that was itself only waiting](../jobs/timeout-blames-a-waiting-trainer.md).
