# Who is waited for in a joint step

*Superseded by [declared-jobs](declared-jobs.md). The design described here was last in `9f143e4`.*

**The problem.** A review of [the first design](host-cache.md) found four ways to stall a host's ranks or to lose exactness in silence:
two process groups in one cache, a rank that makes no lookup in a step, an extra forward pass before `step()`, and a rank that leaves
`step()` out and then evaluates. `tests/shared_cache/uneven_job.py` runs all four on real ranks, and their relatives.

They had one cause. Both sides *guessed*: the cache took trainers with the same last step for one group, and `embank.torch` took a second
forward pass for a skipped step. A wrong guess in one direction was a deadlock that lasted until the timeout, so the guesses leaned the other
way, where a wrong one was inexact and nobody could tell.

| Option | Verdict |
|---|---|
| A patch for each case | Reasoned about only. A forward pass with gradients pending is a probe in one loop and a skipped step in another, and looks the same |
| Wait for every member of a named group in every step | Reasoned about only. A rank under DDP's `Join` never calls embank again, and would stall the others |
| A collective of our own in `step()` | Reasoned about only. It hangs as soon as a rank leaves `step()` out, and puts a round trip between hosts into every step |
| Hand the gradients over at the end of `backward()` | Reasoned about only. Clipping comes later, and somebody must still say whether the step is taken |
| **Named groups, and a clock that shows a deadlock** | Built |

The count of collectives was already each step's number. It is also a clock that orders all the ranks' events. If a rank waits in the cache at
clock 7 for one that has started collective 8, they wait for each other, and that is the only way in which they can. The second rank is inside
PyTorch by then, so a thread reads its clock every 25 ms and tells the cache. No guess is needed for the job to go on, so the guess that remains
can lean towards exactness: a rank offers to skip only once its dense optimizer has stepped or its gradients have been cleared. It keeps its claim
while it does, so if all ranks offer, as when all evaluate between the two optimizers, their step is still joined.

The cache can then tell an inexact step by itself: a table is stepped twice under one number, or gradients come from rows that were read before
a step which left their rank out. It counts those, and the ranks warn.

**What it costs.** One small call to the agent in a step in which a collective comes between `step()` and the next lookup, and about 50 ms when a
rank leaves a step out without any sign. With several groups in one cache, lookups are not held to share a frame, since the hold is the whole host's.

**What the test found beyond the review.** Two embank optimizers on one client, DDP on a `new_group()` of all ranks, and FSDP2 on a mesh of two
dimensions were each inexact in silence. In the last two the default group counts no collectives, so the clock now adds the groups that the model uses.
