# An exact job raised only after its oversized step was applied

**Found by** the model that fixed [that step's decay](oversized-step-decays-twice.md). The reference of 0.3 says that such a step ends the job.

**How it showed.** Two hosts with `slack=0` each had 17.6 MiB for a shard, where their share of a round is 16. Rows took up to two optimizer steps for one, and only the next call raised.

**Cause.** A step's size was first counted when a lane encoded it. By then it was accepted, and other shards had their parts.

**Fix.** When a host's last trainer hands the step over, the cache counts the fewest bytes that its exact tables will push to each shard (`cache/src/group/share.rs`).
If they cannot fit, that call raises `JobEnded`, and the host sends none of the step. What its other trainers had handed over is reported as `UpdatesLost`. The count is a lower bound, so no step that fitted is refused.

**Cost.** A pass over the step's tables. Where trainers' rows for a shard would pass the share if none were common, a sort of their ids.

**What stays.**

- To hosts whose shares fit, that host has left before the step. They get `HostMissing`, and their close delivers their accepted step without it, as after any host's end.
- A step is still applied first if it passes the limit on the `compact` wire, through tables with leases, or only by its headers and long counts. That remains a known issue.

| Option for the rest, none of them built | Why not |
|---|---|
| Refuse by an upper bound | A compact row of 64 floats may take 104 bytes and usually takes about 20, and most leased rows are held. It would end jobs that are far within the limit |
| Object to the step | Hosts can take back only a step that all have declared open to objections. The excess also shows in the last part, after the verdict. Every step would need a peek, and all lanes would have to encode all rows before any sent one |
| Never send the last part | The other shards have logged their rounds, so half of a step would be applied |

**Tests.** `test_an_exact_job_refuses_an_oversized_step_before_any_row_moves` and the two after it, in `tests/jobs/test_oversized_steps.py`.
