# Version 0.3 in plain use

These checks used the product as its manual says. All ran on CPUs, on one busy machine. The product code of `9afc272a` is the final one.

## The twins

A seed counts once all three of its tests have passed. No case failed. The mark of 1,000 seeds on each version was missed, for lack of cores.

| PyTorch | Commit | Whole seeds | Drawn from |
|---|---|--:|---|
| The newest | `9afc272a` | 288 | 91000, 92000 and 93000 on |
| 2.6 | `9afc272a` | 175 | 82000 on |
| 2.6 | `9b501407` | 100 | 81000 to 81099 |
| The newest | `d0dd4807` | None, but 365 single cases | 90000 to 90999 |

## The other checks

| Check | Commit | Result |
|---|---|---|
| 187 scripts that reproduce earlier bugs | `9d726184` | 175 pass unchanged, and 11 once adapted to deliberate changes. For the last, see below |
| The same, less 9 on slow servers and scale | `9afc272a` | 177 of 178, with the same exception |
| The code blocks of eight of 0.2's pages, four of its examples, and its commands on its own data and saves | `9d726184` | All work. Its Ray example was not run |
| TorchRec from a plain checkpoint, with `int16`, rows on disk, background saves, kills, and other numbers of ranks and shards | `9d726184` with the fix of `publish` | Rows within 0.0004 of plain TorchRec's after 240 steps. `embank serve` gave the very same rows. One run |
| DDP on two hosts with `int16`, rows on disk and background saves, killed 3 times, and servers 4 times | `9b501407` | The bits of a run without faults. One run |
| FSDP2, ZeRO and TorchRec saved in the background on 2 ranks, and resumed on 3 and on 1 | `9b501407` | Within 3e-7, or 1.3e-4 for a solo job on `int16` |
| 123 variants of Criteo and MovieLens text, and 80 of two kinds of manifest | `9d726184` | None was misread. A version's manifest is refused after any change of layout |
| 33 kinds of file and folder to import | `9d726184` | Right or refused, except that an import passes over parts in a subfolder, or named `.SAFETENSORS`, in silence |
| A fresh clone: `make demo`, MovieLens-1M, `make test-wheel`, and training after `pip install` from a local git URL | `6a29b1d3` | All pass. MovieLens ends at a log loss of 0.52951, as in PyTorch |

The exception has two free-running hosts that each step 1.2 million new ids on one shard with a `min_count`. On a release build of `d0dd4807` it passes, in 32 and 34 s, where `ab2880d4` beside it took 26 and 28 s.
On a build with assertions a host reaches its timeout of 30 s, in four runs of four. The cause of the extra quarter was not traced.

They found [other bits after a roll-back](../bugs/torch/look-ahead-changed-a-resumed-job.md), [three faults of `save` and `publish`](../bugs/torch/three-faults-of-saving-in-plain-scripts.md),
and a prune that kept a table's damaged checkpoint in place of a sound one.
