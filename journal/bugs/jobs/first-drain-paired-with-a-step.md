# One host's first drain shifted its steps

**Found by** a model that tested [an earlier fix](drain-after-a-regroup-met-nobody.md), which caused it. The model that fixed it found the newcomer's case.

**How it showed.** One of an exact job's two hosts drained before the term's first step. Its steps then paired with the other's next ones, and only the last drain raised.
A `save` on all hosts did the same if one had regrouped and the other was new to the job, or it timed out.

**Cause.** That drain's empty step was an ordinary one, which a peer's real step could complete. A newcomer's `save` left its drain out, since that host had taken no step.

**Fix.** The step is marked as a drain's, as under leases, so shards and a host's cache refuse to join it with a step. In a job with a `term`, a save always drains.
A drain whose parts are refused now raises `JobEnded`. If they had no rows, it used to return, under leases too.

**Cost.** A drain on only some hosts, which the guide forbids, ends the job with an error that names both hosts. In 0.3 it did nothing. A save before the first step of a job with a `term` needs all hosts.

**A lead that was not a bug.** `end_jobs` cannot drain one torchft replica alone. It gets only the jobs of a `Membership`, which declares no term. A job with `members` is closed or flushed, and never drained.

**Tests.** `test_an_exact_jobs_first_drain_does_not_pair_with_another_hosts_step` in `tests/jobs/test_members.py`, and `tests/pytorch/test_saving_in_a_new_term.py`.
