# Checking expiry, loads and outside writes in the simulator

## The problem

Expiry and loads had a dozen known ways to lose a row or raise a false alarm, and the simulator had found none of them.
It excused any missing update on a table with a retention, its only load changed no row and shut nobody out, and it
blanked eight fields before it compared a retry with the first copy. The rules that replaced those designs needed a
check that did not share their assumptions.

## Options

| Option | Verdict |
|---|---|
| Check the numbers on the wire: no cut above a watermark, no push below the enforced generation | It passes a host that reports a wrong watermark or names the wrong generation. Four of the planted bugs do just that |
| Look at the replicas' rows after each turn, as the older checks do | A turn applies many entries, so it cannot tell whether an expiry came before an update or after it |
| Hooks inside `replica` that report each entry | The product would differ under simulation |
| **Piece the committed log together from what replicas write to their disks** | Chosen. It gives the exact order for about 100 lines, and the product is untouched |

The checks in `testing/sim/src/rules/` hold that log against what only the simulator knows: the true time at which each
trainer first made each call, and which cache owns each writer.

| Promise | A failure begins with | Planted bugs |
|---|---|---|
| No row expires under an update of a host that is waited for | `expired:` | `ExpiryIgnoresWatermarks`, `NewPrimaryForgetsWriters`, `WatermarkSkipsLookups`, `WatermarkSkipsHeldRows`, `WatermarkSkipsSentPushes`, `DatesStepWhenTaken` |
| Such a host gets no alarm | `false alarm:` | The same |
| Any other host is told | `untold:` | `CutNotLogged`, `OvertakenUntold` |
| A dead, hung or idle host does not stop expiry | Staged scenarios | `WaitsForSilentHost`, `WaitsForHungHost`, `IdleHostIsSilent` |
| No gradient from before a load lands after it | `overwritten:` | `AdmitsOldGeneration`, `PushNamesLatestGeneration` |
| Nobody is shut out needlessly, or of only some shards | `needless:`, `partial:` | `RoundMixesGenerations`, for `partial:`. No planted bug trips `needless:` |
| A moment names one state, and a reset clears the state once | `moment:`, `reset:` | `MomentOutlivesWrite`, `ResetKeepsState` |
| Whole rows undo nobody's write | `replaced:` | `TakesRowsOverForeignWrite`, `RowsAsIsAfterForeignWrite` |
| An outside write is told, and an own one is not | `unwarned:`, `blamed:` | `ForgetsForeignWrite`, `BlamesOwnWrite` |
| Copies go when their shard cannot vouch | `unvouched:` | `VouchesBlindly`, `KeepsUnvouchedCopies` |
| Only `init` creates a cluster | `created:` | `CreatesClusterUnasked` |
| A server that cannot be dialled is not chosen | A staged scenario | `ChoosesUndialledServer` |

A solo job was compared with plain training to within 1e-4. It is now compared exactly.

## What it found

Four faults were in the host's half, and showed within the first 5,000 seeds or in a scenario:

- A host's last trainer asked for the generation of a table that had been dropped meanwhile, and waited for ever.
- A read that was planned before the shard said that it could not vouch still named the old copy's version.
- A generation that a job agreed on in one shard's round did not reach the host's other shards. If the job then ended, it was shut out of only those.
- A host whose first step was empty proposed generation 0 without asking, and its job was shut out needlessly.

Two were on the servers. In seed 777237 of `loads`, forty workers kept a shard's queue so full that no load ever got in. And
the fuzzer of log entries, once it could make whole rows, took a minute to store a negative sum of Adagrad's, which the next
gradient turned into NaN.

## Wrong guesses in the checks

- **That any accepted call shows a host to be moving.** A call that is blocked for four seconds and then accepted is not a new one. The check now goes by whole steps of the host.
- **That a host's first read is the first answer that reaches it.** A cache ignores the answer to a read that it has sent again. The check now starts when a trainer is shown rows.
- **That a read's id is used once.** Heartbeats share one, and the check missed the acknowledgements in their later answers.
- **That every outside write must be counted.** A cache that has handed a table to another expects that one's writes.
- **A loader that tries again after half a second.** Sixteen of them filled a slow shard's queue with their own retries.
- **That pausing one host of a synchronous job lets its rows expire after `patience`.** The host that waits for it keeps them for a whole `ttl`.

## What it does not reach

- A replica's memory is never put back, so no log really forks. Shard and host are each held to their part of vouching instead.
- The loader and the dialling are the simulator's own. Those of `client` and `node` do I/O, and are tested on real processes.
- No checkpoint is restored, so nothing here shows that a moment comes back.
- Random runs last 20 s, in which an overtaken update only brings a warning. One scenario with a `ttl` of 100 s reaches `UpdatesLost`.
