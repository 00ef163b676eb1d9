# The final campaigns

**The problem.** No long campaign had run on this round's code. The aim was, on the last code and with unused seeds: 1,000 faults of `make chaos`, 200 power cuts, 20,000 simulator seeds, 300 twin seeds, the model checker, and every planted bug caught.
A share of each ran first, while there was still time to fix what it found.

## On the frozen code

They are still running.

## Before the freeze

These ran on a machine whose load was three to eight times its cores, on builds of the `dev` profile unless they say otherwise.

| What | Commit | Seeds | Result |
|---|---|---|---|
| 116 faults with archives | `fa3f4db3` | 810000 and 810001, two hands of four | No loss. **A step in windows [raised the wrong error](../bugs/jobs/step-in-windows-hid-its-losses.md) beside a full disk,** which is fixed |
| 129 faults with two copies | `6c7f951d` | 810010, with rows on disk and full disks; 810013 and 810014, two hands of four | No loss. One false alarm, below |
| 31 faults with archives, aimed at two losses, roll-backs and congestion | `866a725e` | 810018 | No violation |
| 14 mishaps with power cuts | `fa3f4db3` | 8100 | Passed |
| 1,310 simulated clusters: 22 of each mode, and 180 more each of `archives`, `three-copies` and `windows` | `fa3f4db3`, with the first two mendings below | From 81000000 | None failed |
| 400 of `windows` and `archives`, `checked` | `d88a6e03` | From 81002000 | None failed |
| 2,800 of those, `three-copies`, `moves` and `undeclared`, `checked` | `866a725e` | From 81005000 | None failed |
| 50 twin seeds, `checked` | `a9603353` | From 8200000 | Passed |
| 52 of the audit's 58 planted bugs | `a9603353` | 0 | All caught |

Two further runs of `make chaos` were ended in their first minutes to take up newer code, and were not judged.

**Not traced.** In seed 810000 two checkpoints of small tables took 171 and 235 s, with no fault, on cores that the run and others' builds kept full. In the other runs they took 1 to 8 s.
That run's first checkpoint had 68 MB of rows from the disk, so we guessed at the rests of its verification. Seed 810010 had such a checkpoint too, and was quick.

## False alarms that were mended

| Alarm | Cause | Now |
|---|---|---|
| `windows` seed 7500180 broke the read bound | The simulated second thread got no hot copies. A real one does, as a new test on real processes shows | It shares its trainer's. The seed's trace is the same up to that lookup, which now has the newer version |
| `windows` seed 7300665, and at `a577d328` `undeclared` seed 2015, did not come to rest in 120 s | Copies at 1 KiB/s. In the second, a drain waited 32 s for a rebuild, and its own copy took 85 s | A recovery may take four times as long as the largest shard's header and rows at the plan's rate, if that is over 120 s. The plan with visits has its slow rates again |
| At `a577d328`, `compact` seed 1950000351 forked | [A stated limit](../bugs/testing/simulator-missed-a-stated-limit.md) | The checker allows for just that case, and never with three holders |
| Twin seed 7161 was 1.02e-4 away | Rounding, which a steep penalty magnifies | The tolerance is still 1e-4. Beyond it, nine plain models that began one bit away are trained alike, and their median drift counts, up to 1e-3. Here that is 2.0e-4 |
| Chaos seed 810013 took a congested link for a failure | A returned server was given a shard 0.5 s before the congestion, and the last step of a move shows as `rebuilding` | The rule is unchanged. The scenario first waits until no shard has moved for 3 s |

The two old seeds draw other runs on today's code, and pass. So each was replayed at its own commit, and its case is now staged in a test.

For the twins we also weighed copying the rows into the plain model after each habit. That would have hidden a slow drift.

## What the campaigns cost

| Campaign | Cost, on crowded cores | For the aim, in core-minutes |
|---|---|--:|
| The simulator | 1.1 s of CPU a seed over all modes; 1.5 s for `archives`, and 1.8 s for `three-copies` | 300 to 450 |
| `make chaos` | About 58 faults in 15 minutes on four cores, which it keeps busy | 1,000 |
| `make drills` | 4.6 core-minutes for a seed of 14 mishaps | 70 |
| `make twin` | 6 core-minutes for 25 seeds | 72 |

A profile-guided `checked` build of the simulator took 20 s of CPU where `dev` took 31, for twelve seeds of `archives`, in one pair. The final campaign used one.
The audit's judging is only a tenth of a run. The rest is faults that take real time under a hundred processes, and we found no way to make that cheaper without judging less.
