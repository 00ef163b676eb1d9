# Pushes carry the position, and a restart shuts out the old run

**The problem.** `resume(tables="skip ahead")` added up five estimates: the shards' counts of steps, a margin, a file of steps without a gradient, a sign on the host's agent, and the strides that programs had noted.
Six earlier fixes had each added a term. A review of 0.5 still found eight ways to train a batch twice, and one to skip 250 of 850 batches unseen.
The trainer knows where it is, and each shard knows which pushes it has applied. Nobody had joined the two.

**The rule.** A job's first save draws the id of a *run*, which its restarts continue. Every push then carries the host's counts, and each table keeps the highest of each run. Checkpoints keep them too, so a roll-back sets them back.
A restart becomes the run's next *attempt*, has the shards refuse the earlier ones, and only then reads the counts. What it has to skip is those, less the save's.

## What was weighed

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The fence | An attempt's number in each push | A load's generation would stop every job on those tables. Tying a generation to the run would let an old host pass on a table that it had not trained yet, since it takes a generation only then |
| Who may be shut out | The pusher says so: a job that the user has declared, or torchft's, pushes as attempt 0 | The resume cannot know, since such a job is declared after it |
| Where it is kept | In each table that the push has rows of | In the shard, a roll-back of some tables could not set it back. In one table of the job, it would be wrong once that table is retired |
| What is counted | Steps, steps times ranks, batches, changes of loader, and the loops and batches up to the last `break` | Steps times `batches_per_step` trusts a hint, and batches alone cannot tell where a `break` was. Counting every loop needs to know whether the saved loop had a further batch, and a wrong guess there loses an epoch of a program that never breaks |
| Who takes over what is left to skip | The next loop that begins in train mode, and only if the old job did change its loader. A step on any other loop raises | Always handing it on would let an evaluation take it, in programs that were right before |
| The bytes | Changes since the connection's last push | A whole position in each frame is 25 to 45 bytes |

**Measured.** On a connection a step's position adds at most 8 bytes, whatever the number of shards and rows (`a_position_costs_a_few_bytes_a_step_and_a_retry_has_its_own`). With 120 servers and 8 trainers at batch 512 that is under 0.25 bytes a sample.
A round's log entry has it once. A program that never saves sends none, unless it has declared a job. Speed was not measured.

**A wrong guess.** We first took a run that no table knew for one that had not stepped since its save. A program that saves, connects anew and trains on without a resume tells no position, and had 2,083 steps replayed. Such steps now go by the tables' own counts, with a margin for the longest stride.

**A second reading** found three mistakes in the first version, and a tester found the first two as well. A roll-back took its attempt only from the restored tables, so a table that the run had gained since refused every push.
A loop that was left after a resume inside it counted as a `break`. And a state that held both a loader and its `prefetch` lost the skip.

**A tester** then found eight more. Three were regressions that dropped data, and had one cause: a loop that stopped early was guessed to be a `break` that the restart would repeat.
It may instead have met an error, or have ended just after the save. So the position now has a hash of the first batch after that loop, and of the loader's state there.
The restart passes over what the loop had, and looks at what comes next. If that is the marked batch, the loop goes on.
Never dropping a loop was the other choice. It trains batches beyond the program's own limit, and replays any whole epoch between the save and the crash.

**A second tester** broke three parts of that. We had taken a loop that begins with the last one's first batch for a retry, which replayed the capped epochs of a loader that does not shuffle. Now it is one only if the program has also loaded a position in between, and the batches that it repeats count once.
A loader's state alone matched at the start of every epoch, so there only the batch counts now. And synchronous ranks shared one mark, so each has its own position after a `break`.
The first dropped loop spends the batches of all, so the last one looks for the mark as far as that sum reaches.
Two jobs that had each resumed one save also stayed in one run, and shut each other out. A first save to another folder now always begins a run. The job goes on telling the old one too, as attempt 0, so that the old folder's saves still count its steps.

## The cost

- A host that delivers after the restart has taken over loses its held gradients, and is told. The restart waits up to 3 s for the hosts of a synchronous job that still hold some.
- A loop that is left by an error, after which the job begins its epoch anew, still looks like a `break`.
- A stray launch that resumes with `"skip ahead"` and has an optimizer ends the live job, as a roll-back does.
- The estimates remain as one fallback, the tables' counts plus a margin, where nothing can be fenced or nothing was told. [The guide](../../docs/guide/losing-hosts.md#restarting-all-ranks) lists those cases.
- Two optimizers of different tables share a step unless a loop over `prefetch` has yielded in between. A program that skips by itself, and gives them a batch each in turn, must allow for that.
