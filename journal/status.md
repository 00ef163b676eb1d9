# Status

The latest figure for each mark. Bold figures miss it. A dagger marks a figure that predates the tier and the new saves.

## Speed

[The flat step's runs](design/speed-of-the-flat-step.md), [the bottleneck](design/following-the-bottleneck.md) and [the trainer's costs](design/what-the-trainer-still-pays.md) say which runs are single.

| Mark | Figure |
|---|---|
| `exact` at 1.1 times all-to-all | 1.15 (1.11 to 1.17) |
| `equal-1000` at 1.25 | **1.18** (1.16 to 1.32) |
| `equal-250` at 2.0 | **1.79** (1.73 to 1.84), and no quicker than `ab2880d4` |
| Bags at 2.5 | **1.36** on memory that the virtual machine had never touched, then **2.25 and 2.28** |
| `gpu-pace` at 2.0; `many-tables` at 2.0 | 2.14†; **1.16 and 1.36**†, in single runs |
| `uncapped` at 0.85 of free rows | 0.86 by the medians, but **0.65 to 0.86** in pairs |
| A host's CPU with 260 and 800 tables, at 0.11 and 0.06 | 0.10 and 0.045† |
| A server's, at 0.17 and 0.06 | **0.25 and 0.079**† |
| A host on 480 shards at 0.55, and with 8 trainers at 0.45; a server under 50 hosts at 0.7 | **0.63, 0.55; 0.76**† |
| The base job: a host at 0.6; servers at 0.75 | **0.72 to 0.84;** 0.41 to **0.84**† |
| 800 tables at 1.5 times the cost of 26; a first step in 5 s | 1.04; 0.2 s† |
| 16 threads three times as quick as 3 | **1.5 times**† |
| The wait at 0.4 on a mature table, and 0.6 on new ones | **0.50;** 0.51 to **0.62**† |
| The trainer's thread at 0.33 on 26 modules, and 0.067 on 400 tables | **0.34; 0.09 to 0.10** |
| A converted model is no slower than PyTorch's sparse tables | 0.60 to **2.23** times; slower in 6 of 8 |
| No collective in a step | None under DDP. **One vote under FSDP2** |
| A GPU | **Never run.** `step()` waits for the backward pass |
| The quality gate on `compact` | The loss passes where it [ran](design/flat-shard.md#quality-on-compact)†. `shop` saves **1.15** against 1.2, as `ab2880d4` does |

## [Scale](design/short-steps-at-scale.md)

| Mark | Figure |
|---|---|
| 496 workers: a third of `ab2880d4`'s time beyond the model; a step of 51 ms | **0.74, and 0.92 on other machines; 175 ms.** An almost empty step took 82 ms there |
| 260 PyTorch ranks at twice all-to-all | **1.28 and 1.36**† |
| A destroyed server; a destroyed host | A stall of 1.1 to 1.2 s and the same bits; 7.3 s with timeouts of 5†. The time to regain two copies has no clean figure |
| A grown-up table, the gate at 125 hosts, the three failures, 1,000 processes | **Not run** |

## TorchRec and moving tables

| Mark | Figure |
|---|---|
| Five changed lines, and TorchRec's weights through a save, a resume and a server's death | In `make test` |
| Twice TorchRec at 250 Mbit/s; 1.25 times at 1 Gbit/s | **1.83;** 1.46 |
| No slower with no cap | 1.42, once, but **with servers on machines of their own** |
| Four ranks import 20 million rows three times as fast as one | **2.6 and 2.8** from a TorchRec checkpoint; **2.6 and 2.7** through the client |

## Storage

Single runs, except for the speeds.

| Mark | Figure |
|---|---|
| 62 bytes written for a pushed row; a peak disk of 3.5 times the rows | 54; 2.9 to 3.1 |
| `int16`: 205 bytes a copy; 0.01% of loss on old rows | 199; +0.0008% |
| `int16` at 0.95 of the speed | 0.98 on `standin`; **0.93** at widths 8 and 100 |
| [The tier](design/tier.md): 0.9 of the speed when paced; 0.97 if the table fits | 1.00; no slower |
| 16 bytes of memory for a row on disk; 10 us of CPU for a miss | **16.8,** and 14.5 on a small table after a fix; **19** |
| Walks within three times a plain read; within 2 GiB | A sweep 1, **a rebuild 4, a checkpoint 18;** 1.98 in training, **2.29 at a restart** |
| One digest with 5%, 25% and 100% in memory; a planted bug for each trap | In `make test` |

## Saves and serving

| Mark | Figure |
|---|---|
| A save of 2 million rows stalls under 2 steps, or 10 with a drain; 95% of the speed | **2.4;** 6.9 to 7.7; 98% |
| The same with 40 million, once | **11.7; 10.3; 89%** |
| A roll-back: the digest through 20 kills; 5% more memory | Yes, at 512 MiB; 0.6% and 3.1% at 4 GiB without kills, but **11% to 14%** at 512 MiB with 60% changed |
| Four readers with under 30% each; no mixed version; 2,600 ids in 5 ms at p99 | 25%; none; **11.3 to 12.4 ms** |

## Jobs that outlive machines

Each of these ran once.

| Mark | Figure |
|---|---|
| 200 events under torchft | Exact counts, and loss +0.034%†. A cut from the servers now stalls up to 4.3 s on 3 hosts, against 4.5 |
| A regroup of 64 hosts in five steps | 1.1 steps†. No mature table |
| Elastic `torchrun`: exits in 3 s; 0.05% of loss | 0.8 s; +0.019%† over 2,500 steps, and **+0.068%** over 700 |
| 95% of the speed over 12 minutes | **89%**†, on a machine that lost its CPUs near the end |
| A half-broken server: 80% within 30 s | [5 to 26 s](design/slow-servers.md#figures)†, before the rule's last three changes |
| An hour of calm load moves no shard | **Not run.** On noisy virtual machines, 5 of 14 short runs relieved a server |

## Correctness and the house

| Mark | Figure |
|---|---|
| No known issue gives wrong rows | None of [ten](../docs/reference/known-issues.md) does |
| The audit: 1,500 faults | **157,** at `4d2048f6`, and [every promise held](design/audit-runs.md#after-the-tier-and-the-new-saves) |
| 50,000 new simulator seeds | **7,000** in 28 modes at `4e1deaf1`, of which two failed: see below. Earlier, 6,100 of the tier, 3,000 of roll-backs and 1,200 of `int16` |
| 1,000 new twin seeds on two versions | **100** on the newest PyTorch, and 6 on 2.6 |
| `f32` and `int8` digests of `ab2880d4`; stored data of formats 4 to 7 | In `make test`. Jobs that mix exact and leased tables [may differ](design/following-the-bottleneck.md) |
| `crates/` under 76,933 lines; the layer about 6,000 | **102,000; 12,100,** and 1,600 for TorchRec |
| `.ci/run` in under 15 minutes | About 14 |
| A changelog of 1,000 words; a manual of 25,000 | **1,700; 47,000** |
| Restructurings | A to D are done, **E is begun, and F is not** |

## Loose ends

- **`benchmarks control` fails** with 120 servers and 4,000 empty shards on 32 cores. In a second run one server's restart took 89 s to settle, and the logs had about 2,100 changes to "not fully replicated", where a server holds 67 copies. The cause is unknown, and so is whether it is new. It has no test or known issue yet.
- `--mode watermarks --seed 1300000126` counts 7 overtaken updates where the checker allows 5. It is a known issue, and is not traced to its end.
- `--mode loads --seed 1300000158` fails "own updates". A load refuses a host's step, and one lookup returns without that step before the loss is counted. The guarantees allow that, and the checker does not.
- A restore that fails after its check of the files, as for lack of memory, leaves the table closed and its newer rows gone. While one table is closed, checkpoints of the whole cluster fail.
- At a URL that a job's saves share with checkpoints, `restore` loads only the last writer's tables. `embank.saves` does not list a save of 0.2.
- A paused job's background save can end after its successor has rolled back, and is then the latest until the successor saves.
- Keeping a job through a drained save changed its `compact` bits, for no known reason. So it is still declared anew.
- One unreadable row with no second copy can cost its shard at a restart. Peak memory under large rounds is not measured at 8 GiB and above.
- The audit has no scenario for background saves. Format 8 has no fixtures.
- A save from before the first step claims the optimizer's unfrozen tables that nobody has trained yet, even if another job trains one later.
- A bad path between two servers alone, or between one server and the trainers, is not found. Under `in_backward`, `top` takes the all-reduce for loading.
- Each new table still takes its own call to the coordinator.
- `save` or `load_state_dict` on one rank alone waits until the process group's timeout.
- A restore's hold against pruning can lapse for 2 s if another restore of that checkpoint ends. It has no test.
