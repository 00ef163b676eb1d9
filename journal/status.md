# Status

The latest figure for each mark, as of `026107df`.

## Speed

[The runs](design/speed-of-the-flat-step.md) have every figure, and say which are single.

| Mark | Figure | |
|---|---|---|
| `exact` at 1.1 times all-to-all | 1.15 | met |
| `equal-1000` at 1.25 | 1.25, and 1.10 in the worst run | barely |
| `equal-250` at 2.0 | 1.88, level with `ab2880d4` | **missed** |
| `gpu-pace` at 2.0 | 2.14, once | met |
| Bags at 2.5; `many-tables` at 2.0; `uncapped` at 0.85 of free rows | 1.37; 1.36; 0.69, once and before a later fix | **missed** |
| A host's CPU with 260 and 800 tables, at 0.11 and 0.06 | 0.10 and 0.045 | met |
| A server's, at 0.17 and 0.06 | 0.25 and 0.079 | **missed** |
| A host on 480 shards at 0.55, and with 8 trainers at 0.45; a server under 50 hosts at 0.7 | 0.63, 0.55; 0.76 | **missed** |
| The base job: a host at 0.6; servers at 0.75 | 0.72 to 0.84; 0.41 to 0.84 | **missed** |
| 800 tables at 1.5 times the cost of 26; a first step in 5 s | 1.04; 0.2 s | met |
| 16 threads three times as quick as 3 | 1.5 times | **missed** |
| The wait at 0.4 on a mature table, and 0.6 on new ones | 0.50; 0.51 to 0.62 | partly |
| The trainer's thread at 0.33 on 26 modules, and 0.067 on 400 tables | 0.30 to 0.37; 0.03 to 0.11 | partly |
| A converted model is no slower than PyTorch's sparse tables | 0.70 to 2.54 times; slower in 7 of 8 | **missed** |
| No collective in a step | None under DDP. One vote under FSDP2 | partly |
| A GPU | Never run. `step()` waits for the backward pass | open |
| The quality gate on `compact` | The loss passes where it [ran](design/flat-shard.md#quality-on-compact). `shop` saves 1.15 against 1.2, as `ab2880d4` does | partly |

## Jobs that outlive machines

Each of these ran once.

| Mark | Figure | |
|---|---|---|
| 200 events under torchft | Exact counts, and loss +0.034%. A cut from the servers alone stalled up to 6.2 s, against 4.5 | partly |
| A regroup of 64 hosts in five steps | 1.1 steps, on a busy machine. No mature table | partly |
| Elastic `torchrun` | Loss +0.019%. Survivors exit in 4.2 s, against 3, on a busy machine | partly |
| 95% of the speed over 12 minutes | 89%, on a machine that lost its CPUs near the end | unconfirmed |
| A half-broken server: 80% within 30 s | [5 to 26 s](design/slow-servers.md#figures), before the rule's last three changes | to repeat |
| An hour of calm load moves no shard | Two runs of 150 s moved none | open |

## Correctness and the house

| Mark | Figure | |
|---|---|---|
| No known issue gives wrong rows | None of [ten](../docs/reference/known-issues.md) does | met |
| No silent difference from PyTorch beyond the planned limits | None known | met |
| The audit | [146 faults](design/audit-runs.md#after-the-flat-step), and no wrong row. Slow drains refuted promises 6 and 9 | **open** |
| 50,000 new simulator seeds | 11,400 after the last fix of the data path, over three commits. Of those, 3,400 in 16 modes ran on the last | **missed** |
| 1,000 new twin seeds on two versions | 360 cases since the layer was packed | **missed** |
| `f32` and `int8` digests of `ab2880d4`; stored data of formats 4 to 6 | In tests. But see below | partly |
| `crates/` under 76,933 lines; the layer about 6,000 | 91,800; 11,300 | **missed** |
| `.ci/run` in under 15 minutes | About 11 | met |
| A changelog of 1,000 words; a manual of 25,000 | 1,300; 40,900 | **missed** |
| Restructurings | A to D are done, E is begun, and F is not | partly |

## Loose ends

- With a small cache, or a partial or wrong prefetch, eight random jobs gave other `f32` or `int8` digests than `ab2880d4`. Each repeats itself. The cause was not traced.
- A save from before the first step claims the optimizer's unfrozen tables that nobody has trained yet, even if another job trains one later.
- A bad path between two servers alone, or between one server and the trainers, is not found.
- The fuzzers' seeds for `agent`, `entries` and `replies` predate the new encodings.
- Each trainer opens each table by its own call to the coordinator, which will not do for 2,000 trainers of 800 tables.
- `save` or `load_state_dict` on one rank alone waits until the process group's timeout.
- `_dense.py` judges an optimizer's subclass by whether its code names `step`.
- A restore's hold against pruning can lapse for 2 s if another restore of that checkpoint ends. It has no test.
