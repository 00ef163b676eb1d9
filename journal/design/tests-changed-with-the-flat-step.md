# The tests that changed with the flat step

A new wire, cache and PyTorch path meant rewriting many tests. A model that had written none of them read every change to a test or checker since `e2620a9d`,
as was [done before](tests-changed-with-the-new-rules.md). No planted bug lost its line or its test. No count of seeds and no limit on time was relaxed.
Running the stricter checks turned up [one wrong answer](../bugs/jobs/looser-bounds-served-rows-a-step-late.md), which an unchanged rule caught.

## Weaker, and restored

| What was lost | Now |
|---|---|
| When a retry merged one table's whole rows, the simulator let every other table's gradients change too | The others must keep their bits |
| A retry could turn a first part into a skipped one in any run | Only in runs with objections |
| The test that evaluation changes no announcement compared only the first table of each pack | It compares all |
| The audit let any fault of a server excuse `HostMissing`, where an early `Unavailable` had been convicted | Only trouble of the job's own hosts does |

## Changed seeds, timing or workload, and as strict

- **`no_room.rs` warms up for 64 s at 48 shards, not 8.** The old test was wrong once small tables were counted by the byte. With no fault at all, the fullest server grew
  from 40 kB at 8 s to 54 kB at 28 s, past the budget of 50. From 56 s on it stays at 61 kB. The case of 6 shards, which catches the planted bug, is as it was.
- **Simulated copies at 1 KiB/s keep 4,096 checksums.** A copy carries them, and 65,536 cannot cross in the unchanged 120 s.
- **`shared_disk.rs` has another seed.** That test must *fail*, to show an open bug, and smaller entries moved the bug again.
- **`top` names a slow disk among two servers, not three,** since a third would relieve it. Its partner must still go unnamed.
- **The twin's penalty is a softplus.** At a ReLU's kink, rounding decided a whole step. Its tolerance is the same.
- **The memory budget's floods are as large,** in the new frames. Short names can no longer stay in a request, so that test now floods with forecasts that expand.
- **Two tests of peeks expect a new flag** on an exact table's stepped rows. Their values and versions are the same.
- **`compact` has new digests.** Those of `f32` and `int8` were pinned before the rewrite, and held.

## Looser, by a decision

| Test | Decision |
|---|---|
| A disk that is slow half of the time used to be left alone, and one that stayed slow was emptied by learners | Both are [relieved as in a failover](slow-servers.md). A stall of 2 s in 42 must move nothing |
| A read ahead of an exact table was never deferred | It is, unless forecasts show that nobody pushes the row |
| Old pushes and rounds were compared field by field | Nothing builds them now. They must decode and encode to their bytes, and archives of formats 4 to 6 give their old rows |
| The audit compared every `read` with the reference until a job raised `UpdatesLost` | It stops one call earlier, at the lookup before that step. The hosts flush during it |
| A second `step()` on one gradient, a load into another's frozen table, and a hook that sums passed or warned | They raise |

## Still thin

- The fuzzers' seeds for `agent` and `replies` predate the new calls and answers, so they may no longer reach the bugs that they were kept for.
- After a restore, the simulator excuses accepted updates that no count of the cache has.
