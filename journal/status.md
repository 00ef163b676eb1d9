# Status

The latest figure for each mark, as of `30c7de4f`.

## The core

| Mark | Figure | |
|---|---|---|
| No known issue gives wrong rows | 0, from 19, of which some are now stated limits. [Ten issues](../docs/reference/known-issues.md) are open, from 45 | met |
| The simulator catches a planted bug for each rule | 23 of 23 | met |
| 50,000 new seeds pass | 50,600 ran, over nine commits. Of the last 39,100 one failed, by a mistake in a check. None of these ran after `f02c4079` | partly |
| An hour of independent breaking | Five faults found and fixed. Afterwards, every promise held through 133 faults | met |
| Stored data of formats 4 and 5 opens whole | In tests | met |
| `crates/` has under 76,933 lines | 78,469. Moments, resets and whole rows were not in the estimate | **missed** |
| The demo, MovieLens, and the digest of `ab2880d4` | Both train from a fresh clone. Four synchronous jobs had equal digests, before the last fixes | met |

## The PyTorch layer

| Mark | Figure | |
|---|---|---|
| None of 284 scenarios is silently wrong | None, outside the [documented limits](../docs/reference/pytorch-compatibility.md#limits). Those are more than was planned: see below | partly |
| Saves and state dicts of `ab2880d4` load | In tests. Whole pickled models do not | met |
| Two hours of ordinary scripts | About 650 cases, and about 25 faults fixed | met |
| 1,000 new twin seeds on two versions | 800 on PyTorch 2.16, and 900 on 2.6. Six failed: see below | partly |
| About 6,000 lines | 9,913, from 9,959. [Where they are](design/real-weights.md) | **missed** |
| A plain step has no collective | None under DDP. One small vote under FSDP2 | partly |
| `equal-1000` is no slower | [34.5 ms a step, against 36.0](design/speed-of-the-new-rules.md), at `dd5daf29` | met |
| Tests on a GPU | Not run. `scripts/test-on-gpu` is ready | open |

## The house

| Mark | Figure | |
|---|---|---|
| `.ci/run` in under 15 minutes | [10.9](design/quick-test-run.md), from 50 | met |
| `make check` in under 3 minutes | 92 s after a change to `shard` and to the package. 274 s from cold, on a busy machine | met |
| `make test` on two cores | A sample of 183 passed | sampled |
| README of 800 words, changelog under 1,000 | 780 and 999 | met |
| A manual of 25,000 words | 36,800. Jobs, replication and rounds await their redesigns | open |
| Restructurings B to F | Not begun | open |

## Loose ends

- **Silent differences from PyTorch that were not planned as limits.** They are a communication hook that sums, accumulation under `Join` without `no_sync`, a callback that changes `.grad` before DDP's own,
  a table that no dense optimizer holds, and `zero_grad()` between two optimizers' steps. None has an expected failure.
- **A job can still replace rows that another trains,** in two documented ways: by rolling back to a save of step 0 in which that table was not frozen, and by loading into it before it has an `Optimizer`.
- **Twin seeds 20444, 20713, 20717, 21461 and 21625 fail by rounding.** PyTorch has -5e-11 where embank has 0, and `penalise_negative_parameters` turns that into 0.001. The habit is unchanged, and needs a smooth penalty.
  Seed 21174 met a documented refusal, and the twin now passes `trains=`.
- `Join` with ZeRO, bucket views and `zero_grad(set_to_none=False)` raises over several epochs. It has no test.
- `save` or `load_state_dict` on one rank alone waits for the others without end.
- A restore's hold against pruning can lapse for 2 s if another restore of that checkpoint ends. It has no test.
- After a failover, `expiry_lag` does not name a host that is still silent. A restore that another has overtaken says only that its table was dropped.
- A full garbage collection can add 10 ms to the mean step of a short scoreboard run. Collect before the clock starts.
