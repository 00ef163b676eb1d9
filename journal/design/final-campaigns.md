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
| `archives` 930001315: no rest in time | [Slow copies, one after another](#a-recovery-with-more-than-four-copies). The checker's deadline allows for too few | **Open** |
| Chaos 9300001: `HostMissing` "while all are well", in five jobs, with no wrong row | The product: [a deposed primary calls healthy hosts gone](#a-deposed-primary-calls-healthy-hosts-gone) | **Open** |
| `removed-row-returns` was not noticed | [Its trial has one chance](#one-chance-for-a-removed-row), which a compaction probably took | **Open** |
| Chaos 9300000: a checkpoint took 619 s, and the run was ended unjudged after 76 faults | Probably the product: [a rest after every four removals](#a-checkpoint-rests-after-every-four-removals) | **Open** |

## The four stray failures

These were traced from logs, records and code, and one replay. No fix below has been built or tried.

### A checkpoint rests after every four removals

**Seen.** Two checkpoints of small tables took 171 and 235 s in seed 810000, and one took 619 s in seed 9300000. There was no fault, but the cores were overloaded. In the other runs they took 1 to 8 s.
During the 619 s the servers logged nothing, no shard changed, and deltas were exported 72 to 126 times a minute. So the cluster was well.

**In the code.** A checkpoint of changes begins with the ids that were removed since its base, in one batch for each log entry, however few ids that has (`RemovedIds`).
`SnapshotReader::take` counts each batch as one of a chunk's four blocks. After each chunk, a shard that is being trained rests 11 times as long as the chunk took, up to 0.5 s.
If the rows are relayed through the caller, that time includes the round trip. So with round trips of 45 ms a shard passes only eight batches a second, and a table remembers up to 9,362. The release counts blocks in the same way.

**Inferred.** This is what those checkpoints waited for. It takes a base, a relay, and frequent removals, as the sweeps of a `ttl` make. The audit relays when its seed divides by three. We read the bases off each run's scenarios or faults.

| Seeds | Relayed | A base from among the faults | Checkpoints |
|---|---|---|---|
| 810000, 9300000 | Yes | Yes | Slow |
| 810018 | Yes | No | Quick |
| 810001, 810010 | No | Yes | Quick |

The time would come to about 5,000 batches in one shard for 619 s. Each checkpoint would also inherit the removals made during the last, which fits 171 and then 235 s.
The files and records of those runs are gone, so no batch was counted, no round trip was measured, and it was not reproduced. Nothing points to archives, or to verification, which were our first guesses.

**A fix.** Have `Snapshot::next_removed` join a table's successive batches, up to `MAX_BATCH_IDS` ids. Until then, `--checkpoint-root` takes the round trip out of the rests.

### A deposed primary calls healthy hosts gone

**The rule** is promise 9's "no host is called missing while all are well, whatever befalls the servers". The checker is right. No row was wrong and no update was lost, but a program that believes the error gives up healthy hosts.

**Seen.** Twice, one server and one host of each job were cut off from the coordinators for 7 s, and from nobody else. The logs name servers 0 and 1, and the scenarios then pick hosts 0 and 1.
Just those hosts raised the error, and they named peers that were **not** cut off. So our first guess had it backwards: no coordinator's word was involved.

**Cause, inferred from the code and the times.** The peers follow the failover, and hang up on the old primary. The host that cannot hear of it stays there, with a part staged.
That primary has lost its lease, and so sends no notices of its own accord. But `Rounds::stage` answers a repeated part with a notice without looking at the lease, and after 5 s that calls the peers gone.
A host repeats an unanswered part after 2 s, and again 4 s later. The errors came about 6 s after the steps had stalled, in the second case within 30 ms of each other in all five jobs. The release has the same lines.

**A fix.** In `Rounds::stage`, answer a repeat with a notice only if `primary.has_lease(core)`, as `advance_rounds` does for the regular ones.

### One chance for a removed row

**Seen.** The trial has four power cuts, each followed by a check. The third check makes the first deletion, so only the fourth can see a row return. It ran, and found none.
One server's logs show that all its shards were trimmed in between, so the lack of a flush is ruled out there.

**Inferred.** The planted bug leaves out tombstones, which matters only while an old extent still holds the row. Each flush rewrites about 0.5 MiB of wide rows in a shard, and a compaction begins at about 1.2 MiB of garbage.
So one is due at about the fourth flush, and it would have dropped that extent. Then nothing could return, and the checker missed nothing. The disks are gone, and compactions are not logged.

**A fix.** Six power cuts instead of four would give three chances. A batch of lasting rows, large enough to put off compaction, would be surer.

### A recovery with more than four copies

**Seen in a replay.** The recovery begins at 21 s, when an empty fourth server starts. A copy takes about 38 s at 1 KiB/s. After the rebuilds, four archives are finished at 93, 112, 132 and 151 s.
Two shards then swap their backup and archive, and at 165.6 s two moves begin to even out the servers. The deadline, of four copies, falls just then, with every shard active and fully replicated.

**Inferred.** Nothing is stuck, and the deadline is too short. No copy was repeated among those. We did not see it come to rest, since that needs another build.

**A fix.** `COPIES_IN_A_RECOVERY` would have to grow with the shards and their holders. That loosens the checker, so it needs a second reader.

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
