# Long rounds under faults

[Windows](../../docs/internals/windows.md) give a hot row's gradient two ways to its shard, by the sums and by the move, and put a trainer's state machine between the
calls and the cache. Every promise has to hold through that. This entry says how we checked, and what we found.

## A model of the plan, before the code

A Python model of three hosts and three shards got leases in windows, the empty opening and closing steps, flushes by one host and the version rule for hot copies. Each line is 150 seeds.

| Variant | Seeds that fail |
|---|---|
| The plan as first written | 25: the hosts' checksums differ |
| The answer's floats are fixed when the round is applied | 0 |
| Unequal checksums make the sums count | 0 |
| Fixed answers, but moves count after a flush | 145: a gradient counts twice |
| Fixed answers, but a row that turns hot keeps its lease and held sums | 150: a gradient is lost |
| Fixed answers, but a hot copy is always served | 62: a version falls |

So the plan had one hole. If one host flushes just after a round and another's answer is repeated, the two get different hot values through nobody's fault.
The code took neither remedy: its checksum covers only the sums, rates and ids, which are equal on all trainers in any case.

## The simulator's mode `windows`

It takes the modes that have a synchronous job, with their attacks, and gives them a stride of 2 to 16. Each trainer drives the real state machine, and waits in a simulated all-reduce that
times out and may round to `bfloat16`. Most jobs skip the ramp and fall out of windows again and again. A few keep to it for 1,200 steps. Half of the scripted jobs are ended at a save and resumed, and must still give the bits of a calm run that went on.

Two checks had to be invented.

- **A counting table that may enter windows.** The old one is SGD, which may not. Adagrad with an accumulator of 2^80 and a rate of 2^-40 is exactly linear: the accumulator stands still, and damping is lost in rounding.
  So all old checks on exactly-once, both bounds and a host's own updates apply unchanged. The audit uses the same table.
- **A reference for hot rows.** A linear table cannot tell a move from a sum, so a product that never applied a move would pass. The reference steps each hot row on all trainers' gradients,
  and holds every lookup and every round's change against that.

A real job has no windows once it has a term. The simulated one has them in every term, since it could otherwise regroup amid them only once.

## What it found

| Fault | How it showed | Fix |
|---|---|---|
| A shard took a writer with no earlier round for one that had flushed, and ignored the moves. Writers expire in a long pause | Other bits than a calm run | A writer's first push counts as following a round |
| A copy read by a second thread just before the opening had a lease in steps, which ended at no turn | A panic: its gradient was never pushed | Due steps are rounded down to a turn |
| A quick trainer's late announcement went out with its colleagues' previous step | Timing chose the nominees | An announcement waits for the step in which it was made |
| Announcements outlived a drain that was shorter than their lead | A resumed job differed from one that went on | A drain ends all announcements |
| A job whose tables were exact at its start entered windows once their bounds were loosened | The oracle tripped over a drain of no steps. The client skips such a drain, and by our reading would have left the open window unsent | Such a job stays out |
| The remembered batch of a dropped table was announced again for ever | The job could neither enter nor leave windows, so all its lookups raised | Such an announcement is skipped |
| An older fault: a read that was refused after a second without room for its reply kept its bytes in the primary's count | A broken invariant | It gives them back |

The first fix of the fourth was wrong. It ended the batches in the group, but the lane still read their rows ahead, and timing decided whether the next lookup found those copies.
On the `compact` wire that changed the rounding. One seed of the next few hundred showed it.

After a job had ended, its hot rows kept the last step that all trainers had summed, even if the cache then refused it. We first loosened the check and promise 7 for that, which was wrong, and both are as strict as before again.
A lookup now shows a window's steps only once the host has accepted the latest of them from all its trainers, and otherwise the copy as it was before them.
That change shifted the seeds' timing, and one of them then showed an older fault. A batch that was announced too late for a turn, and never looked up, was read by its early gathering unless the trainer's next lookup came first.
So timing decided a later copy's rounding. Late batches are no longer gathered early.

## Planted bugs

Nineteen of the twenty are caught by one of the first six seeds (`testing/sim/tests/sim/windows.rs`). The other, a part that stays in its round after its host has left, takes 73.
Nine are tried in calm runs with a counting table and the longest leases, since the first random seeds do not combine what some of them need.

`MovesCountAfterFlush` passed at first. The shard also notices a plain push between two rounds by itself, so a host's lie about `has_all_sums` did no harm. The bug now disables both.

Not covered: the cap on hot rows, which needs thousands of them; a job that leaves because its rounds grow too large, which is not counted and may be rare; and overwrites by the job's own trainers.

## The audit

The jobs `windowed` and `windowed_counts` sum through files. Three runs with 27 faults, at strides of 2, 4 and 16, broke no promise. [A later audit](audit-runs.md#the-first-audit-of-05) added planted bugs and aimed faults. The short runs in CI do not have these jobs.
