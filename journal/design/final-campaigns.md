# The final campaigns

**The problem.** No long campaign had run on this round's code. The aim was, on the last code and with unused seeds: 1,000 faults of `make chaos`, 200 power cuts, 20,000 simulator seeds, 300 twin seeds, the model checker, and every planted bug caught.
A share of each ran first, while there was still time to fix what it found.

## At `c1a914ea`

**Only the model checker reached its aim here.** The campaigns had 27 minutes on 26 cores, which other builds and tests kept at a load of about 170. The product has since changed by the first fix below.
The builds were `checked`, but for the planted ones. Runs that were cut short are not counted.

| Campaign | Aim | Done | Seeds | Failures |
|---|--:|--:|---|---|
| `make chaos` | 1,000 faults | 59, with archives | 9300001 | **One rule refuted** |
| `make drills` | 200 power cuts | 84 mishaps with at least one each | 9300000 to 9300005 | None |
| The simulator | 20,000 seeds | 3,225: 960 of `windows`, 600 of `archives`, none of `three-copies`, and 1,665 of the other modes | From 930000000 | **Three** |
| `make twin` | 300 seeds | 100 | 9300000 to 9300099 | None |
| `make model` | All | All 7 tests, with three holders and two old disks | | None |
| The audit's planted bugs | 58 | 20 tried | 0 | **One missed** |
| The twins' and the drills' | 4 | 4 caught | | None |
| The simulator's tests, with its planted bugs | All | About a fifth | | **`a_shard_that_does_not_wait_for_a_host_is_caught` failed,** and was not traced here |

| Failure | Cause | State |
|---|---|---|
| `windows` 930000098: other bits than a calm run | The product: [a full cache remembered its peak through a drain](../bugs/jobs/full-cache-remembers-its-peak.md) | Fixed |
| `repeatable` 930000028: forked | The stated limit. A new backup's full disk gave up the kept log, and the primary's disk was wiped before the rebuild ended. The shard stayed down until the checker accepted the loss | The checker allows for it |
| `archives` 930001315: no rest in time | Three rebuilds and then four archives, at 1 KiB/s and about 38 s each. They were still ending one after another when we stopped reading, at 132 s. So the deadline is probably still too short | **Open** |
| Chaos 9300001: `HostMissing` "while all are well", in five jobs, with no wrong row | Twice, some hosts and a deposed primary were cut off from the coordinators for 7 s. The hosts that had followed the failover seem to have called those missing, as a coordinator's word allows after 5 s. The record does not say which hosts were cut off, so that is inferred. Either the rule or the product is wrong | **Open** |
| `removed-row-returns` was not noticed | Its trial has one deletion that can return, and only if its extent outlives the next trim. It was caught at `a9603353` | **Open,** and not traced |
| Chaos 9300000: a checkpoint took 619 s, and the run was ended unjudged after 76 faults | See "Not traced" below | **Open** |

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
| 55 of the audit's 58 planted bugs | `a9603353` | 0 | All caught |

Two further runs of `make chaos` were ended in their first minutes to take up newer code, and were not judged.

**Not traced.** In seed 810000 two checkpoints of small tables took 171 and 235 s, with no fault, on cores that the run and others' builds kept full. In the other runs they took 1 to 8 s.
That run's first checkpoint had 68 MB of rows from the disk, so we guessed at the rests of its verification. Seed 810010 had such a checkpoint too, and was quick.
Seed 9300000 then took 619 s for one, without that scenario, so the guess is doubtful. Both slow runs had archives, but so had 810001, which was quick.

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
| `make model` | | 36 |

A profile-guided `checked` build of the simulator took 20 s of CPU where `dev` took 31, for twelve seeds of `archives`, in one pair. The campaign at `c1a914ea` used one.
The audit's judging is only a tenth of a run. The rest is faults that take real time under a hundred processes, and we found no way to make that cheaper without judging less.
