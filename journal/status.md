# Status

## Bugs

Of the 105 bugs that were listed against 0.5, 97 are fixed: all losses and holes, all 38 wrong answers, and all outages but one. Testers [found 55 more](design/bug-round-after-0-5.md), in 0.5 and in these fixes.

| Rule | What it ends |
|---|---|
| [No copy is spent](design/no-copy-is-spent.md) | Losses beside a slow or a full disk, and the two exceptions of promise 1 |
| [A location has one namespace](design/a-location-has-one-namespace.md) | Backups that verified and did not restore, and prunes of a job's only save |
| [Pushes carry the position](design/positions.md) | Batches that `"skip ahead"` trained twice |
| [A save records the uses of its tables](design/uses-of-a-table.md) | Scorers and forks that computed something else |
| [Only what has happened ages a row](design/only-what-has-happened-ages-a-row.md) | Rows that went although they were in use |
| [Rows that Python keeps](design/rows-that-python-keeps.md) obey the bounds, and [listings](design/listings-that-race.md) are repeated | Stale reads, and a missed latest file |
| [Revocations belong to a backup](design/revocations-in-backups.md) | Tokens that came back |

### Open losses and wrong answers

No bug is known by which the cluster loses a copy that has an acknowledged update. These can still lose something, or be wrong. [The known issues](../docs/reference/known-issues.md) have their remedies and tests.

- **Retention.** An update that crosses an eviction is reported only if its host had paused (K13). Two designs were weighed, and neither was built. A late `max_rows` first evicts rare rows in use before popular dead ones. So does one from a checkpoint of 0.5, **which is a regression of this round.** A compiled forward pass that is carried past a step is only warned about.
- **Backups.** A roll-back on a copy of a local cluster undoes the original's saves. A team's checkpoint of 0.5 can pass for the root's. A prune can take the checkpoint that a table of 0.3 waits for (K18). A second restore of some tables from another URL within a day puts no hold on the last checkpoint, which has no expected failure.
- **Restarts.** Declared jobs, torchft's and `"keep going"` shut no old host out, so its late batches count twice. A loop that an error has ended can pass for one that `break` has, so that the restart drops the rest of its epoch. **That is a regression of this round,** and the price of E3. A successor that never resumed is not asked about (K22).
- **An agent ends with the container that started it** (K10), and its host's other trainers get `UpdatesLost`. [The attempt](bugs/jobs/agent-of-another-container.md) mended only the orderly end.
- Clearing plain SGD's state, or one table's entry, leaves the rows' state (K29). Two rival publishers can both succeed (K37).
- A step that finds no room can still be split, if a host cannot open a writer on the full shard or regroups amid the refusal. A torchft publisher that the others leave behind during the call may mix two steps. On a GPU, a TorchRec batch that is edited through `.data` keeps its old ids. These are known from reading, and have no test.
- A holder whose log saves nothing for 8 s counts as failed, and is dropped before it is replaced.
- [Free-running hosts lose 0.25% of log loss](design/tagged-visits.md) on tagged visits, for no known reason. Synchronous jobs lose up to 0.2% at a rate that is far too low.

The other eight of the list are open, wholly or in part: U14, Q6, Q9 (only its messages were mended), E5, E10, E11, E13 and E18. Q6, Q9, E5, E11 and E18 have no expected failure.

These are settled by a rule's definition, and stated in the documents. They are not fixes.

- Evaluation on several hosts lacks held gradients, and two damaged copies of two need `salvage`.
- Clearing plain SGD's empty state, or one table's entry, leaves the rows' optimizer state. So does clearing a separate optimizer's beside a load, a resume or a step without rows, which `a577d328` refused.
- A `state_dict()` that the program takes from a bare loader is ahead of `prefetch`.

The outcomes of earlier leads are listed for [jobs](leads/jobs.md), [PyTorch](leads/torch.md), [saves](leads/saves.md), [serving](leads/serving.md) and [the cluster](leads/cluster.md).
Four of [the contradictions](design/contradictions.md) were settled by a narrower promise.

### Other gaps with no case

- In windows, evaluation reads hot rows from the servers, and each optimizer makes its own process groups. With 200 ids a sample, an agent takes 2.8 GB under the default cache of 1 GiB.
- Hooks that are written in C++, or sit on an output's `grad_fn`, still run for a table that is fetched with others and not used.
- The example cannot notice a text file that was cut exactly at a line's end.
- The first failover in a host's silence can forget half of expiry's wait. Only trainers' data connections fall back to small packets. The sizing guide's disks were not checked after two losses.
- After the source changes, a stale build of the extension imports without complaint.
- Workers can limit an untrained table that they or `convert` made. The plain workers' token spans all namespaces.
- If the log fills a backup's disk while its old copy waits for the primary's reading, writes are refused until that ends.
- Copies are balanced by their count over the memory, and not by their bytes. So a full server may fill again after one has left.
- A third copy never gives its room to another shard's second.
- Before Linux 6.15, a connection can stay silent for 3 s after a cut, and the audit's `counting` run can then fail.

### Testers' leads that nobody has followed

- Rows once lived for 22 s of training under `ttl=8`. One hang alarm of an audit, and one timeout at a job's first step, were not traced.
- A solo job with the default staleness once lost hot rows to eviction on busy cores. Over 70 tries did not repeat it.
- Under an old map, a table that a restore had replaced once raised a false `TableDropped`.
- Mending skips a table that is being loaded.
- A paused worker of `embank bench --free-rows --stride 4` once died without a message, just as the shell that had started the test ended. [A like death of a server](design/release-checks.md) was that shell's SIGHUP.
- One lane of the last audit once did not end within 120 s.
- On PyTorch 2.6, a rank of the example once hung after its last step. 17 more runs passed.
- torchft stalls for 12 to 30 s at a lighthouse's restart.

### Checks

[This round's checks](design/bug-round-after-0-5.md) have an entry of their own, with those that are looser. The rest are of 0.5:

- Many new tests were not seen to fail without their change, above all those of the third holder, of salvage and of dates. Some timed tests of large rounds did not run 50 times.
- [Three outside audits](design/audit-runs.md) covered windows, the third holder, PyTorch jobs, forks and tokens. Each found a wrong answer, which is fixed, and none a loss. [The verdicts](../testing/audit/verdicts.md) are current.
- [The final campaigns](design/final-campaigns.md) **fell far short:** 59 of 1,000 faults, 84 of 200 power cuts, 3,225 of 20,000 simulator seeds, 100 of 300 twin seeds, and 20 of the audit's 58 planted bugs, of which **one was missed.** The model checker passed. Earlier builds had 276 more faults and 4,500 more seeds.
  They found that [a full cache changed a resumed job's bits](bugs/jobs/full-cache-remembers-its-peak.md), which is fixed. That fix and [one of a false alarm of expiry](bugs/retention/waiting-call-passed-on-a-date.md) came after the campaigns. The audit was repeated after both, and refuted nothing.
- [The release's checks](design/release-checks.md): a running cluster of `6778d184` upgrades with the same bits, and its programs run or have their upgrade step. `make demo` and the wheel passed from a fresh clone, some commits before the last. No GPU could be had, so NCCL has never run.
- Several tests of daily training and of the example in windows ran only three times. Those of small packets and of a refused notice ran 25 times.
- [Four checks are looser than before](design/second-reading-of-the-last-fixes.md#changed-tests), each with a reason that a second reader accepted.
- `test_a_killed_host_is_given_up_long_before_the_timeout_and_a_paused_one_is_not` once took a paused host for gone, on busy cores. Nearly 700 tries did not repeat it.

### What the rules cost

Thousands of samples a second, in alternating runs of `python benchmarks scoreboard --rivals none` on a fresh machine of 32 cores. The loss was the same in all. A change of a few percent would not show, and no line has a retention or a `min_count`, whose new work was not timed.

| Line | `30054382` | `8216f4cf` |
|---|--:|--:|
| `equal-1000` | 158.5, 150.8, 154.6 | 153.6, 152.6, 146.7 |
| `many-tables` | 35.4, 39.5, 42.1 | 44.3, 43.8, 43.4 |
| `uncapped` | 225.7, 237.1, 207.9 | 216.0, 207.5, 215.2 |

The median of `uncapped` is 5% lower, within the range of 0.5's runs. [A slow or a full disk](design/no-copy-is-spent.md) now holds training up until its shards have been copied.

The PyTorch layer is [in seven packages](design/layers-of-embank-torch.md), whose order a linter checks. It has about 19,300 lines, against a mark of 14,000. **This round added about 1,200, where it should have added none.** It still makes four decisions by the call stack. Nothing has run on a GPU.

## [Long rounds](design/long-rounds.md)

Native, DDP and FSDP2 jobs train in windows if their tables set a `stride`. [The default](design/windows-by-default.md) is built and not applied.
[The shard's side](design/long-rounds-on-the-shard.md), [the trainer's](design/hot-rows.md), [PyTorch's](design/windows-in-pytorch.md), [the earned stride](design/earned-stride.md) and [the simulator's findings](design/long-rounds-under-faults.md) have entries of their own.

| Mark | Figure |
|---|---|
| The gate: 0.05% of log loss, with an aim of 0.03% | Twelve lines stay at stride 4 for at most 0.039%, on one seed each. Spread visits, tagged visits and regulars cost at most 0.035%, **but only by leaving windows,** which the gate's script accepts for such traces. **Not run since [the slack can be suspended](design/tagged-visits.md):** `shop` with 64 floats, which stayed out, and dense bags of 200 ids, which **cost 0.22% in simulation.** The line at 65,536 samples was only simulated |
| The defaults, without windows, on tagged visits | 0.020% as the mean of 24 seeds, from 0.17%. The suspension [also fires on some harmless jobs](design/attack-on-the-suspension.md), which then move **1.4 times the rows** |
| The gate with DeepFM | MovieLens **0.073%,** and 0.083% without windows, so three seeds cannot decide. 0.012% with epochs of 300 steps |
| [A round trip of 20 ms](design/long-rounds-measured.md): a step within 1.10 of the model | 1.07 to 1.08, from 1.6. This and the next two lines skip the ramp |
| The longest wait: 20 ms for a pause of 100; 50 for a kill; 20 for a pause of 300 at stride 16 | 7 to 9; 7 to 45; 9 to 10 ms. Four of twelve undisturbed runs had an untraced wait of 39 to 48 |
| 32 hosts on 32 servers: 1.15 of the model; 0.4 of the CPU | 1.08; 0.30 to 0.40 |
| DeepFM on 8 hosts, 5 ms away, at 0.93 of free rows | **0.73 and 0.80,** as without windows. Gloo's sum takes 6 to 9 ms |
| Bytes of 64 hosts on a mature table, at 1.3 | **1.86,** once. 64 hosts with tiny batches send **11 times** the bytes |
| No line of the scoreboard is slower | [None is slower, and none is clearly quicker](design/measuring-the-last-code.md) |
| [496 native workers](design/last-runs-at-scale.md) after step 2,048, at 0.85 of free rows | **0.40,** in one run on poor machines: 220 ms a step, against 259 for `6778d184`. [Three short runs](design/windows-at-scale.md) with no ramp gave **0.47, 0.60 and 0.62** |
| Their time beyond free rows, at half of `6778d184`'s | **0.76.** The short runs gave **0.88,** 0.32 and 0.30 |
| The same with 200 ids, at 0.83 | **About 0.4,** and no quicker than `6778d184`. This is inferred from the traffic, since we lost the runs' reports |
| 256 PyTorch ranks at twice all-to-all | **1.39, 1.26 and 1.25** with the defaults, where free rows give 1.4 to 2.0. Windows were no quicker, and their sum took 66 ms; on other machines 160 |
| The planted bugs of the protocol's model | All 20 are caught |
| Drains and openings are paced | **Not built,** beyond the staggering that turns give |

## Cheaper rows, and the trainer's thread

CPU is given as a share of `6778d184`'s, from three runs in turn on a quiet machine. Many of the ranges overlap.

| Change | Figure |
|---|---|
| [The servers' CPU](design/a-servers-cpu.md) with a round in every step, at 0.75 to 0.82 | `standin` 0.73; **`clicks` 0.88; mature `longtail` 0.83** |
| The same at stride 4, at 0.5 and 0.6 | `long-fan-in` 0.46; **`long-120` 0.84; mature `longtail` 0.90.** They are 2.6 to 4.2 times their floor |
| [The hosts' CPU](design/lanes-in-windows.md) with a round in every step, at 0.70 to 0.82 | **`standin` 0.80; `clicks` and mature `longtail` 0.98** |
| The same at stride 4, at 0.5 and 0.6 | **0.96 on both** |
| Samples a second at 26 ids; at 200 | A host carries 384,000; **20,000,** where the brief needs 47,000. A server of four threads carries 233,000; 18,600 |
| No entry for a row that is used once; splitting the lane; threads that follow the rows | **Not built.** More threads were tried, and were slower |
| Over all-to-all: `equal-250` at 2.0; `equal-1000` at 1.3; `gpu-pace` at 2.5; `many-tables` at 2.0 | **1.83; 1.19; 1.62; 1.51** |
| A converted model is no slower than PyTorch's sparse tables | **Slower in 6 of 8,** by up to 2.9 times |
| Plain operations, on shapes that nothing was tuned to | As quick as under `6778d184`, but for one tiny checkpoint. **The worst gaps were not fixed:** a `Reader`'s lookup takes 6 to 9 times its floor, and a restore of narrow rows 5 |
| [26 modules over one table](design/stacked-modules.md), at 1.3 | **2.1,** and **2.4** in the last runs, where the gain over `6778d184` was within the noise |
| The trainer's thread on the GPU's path, at 0.35 | **0.89 and 1.06** for DLRM, with kernels stubbed. 0.23 for DCN at batch 8,192. Uploads and waits are not reworked |
| `sequences` is no slower than TorchRec | 2.4 times as quick (1.6 to 2.6), over 20 steps |

## [Teams](design/teams.md), [daily training](design/daily-training.md) and [the manual](design/a-second-newcomer.md)

| Mark | Figure |
|---|---|
| Production and two experiments share a cluster; every kind of message is checked | In `make test`. The messages are tried against the one check, and not against live nodes |
| A step costs no more with tokens | Within 3%, where runs vary by 8%. The new functions have 0.2% of a profile |
| Three days through two kills, with each sample trained once, and both ways of scoring | In `make test` |
| The reader gives 50,000 samples a second on one core | 58,000 to 86,000 from text, and 157,000 to 410,000 from Parquet |
| A newcomer does three tasks with no wrong turn; another finds three places in the code | [A third model](design/a-third-newcomer.md) did all three, **but guessed or was misled in each,** and found the bug of the two tokens. The pages are mended, and untried since. It found the three places, which the page names |
| A manual under 32,000 words; a comparison with DynamicEmb; plain names | Just under 32,000; written from its documents; done |

## [Placement](design/placement-by-memory.md) and [the third holder](design/third-holder.md)

Archives are the default for a new cluster on twelve machines or more. Three full copies are off by default.

| Mark | Figure |
|---|---|
| Each of 15 pairs of 6 servers is destroyed, at once and 2 s apart | With archives and with three full copies, all 60 jobs ended with a calm run's bits and no command, on 10 MB of rows |
| [Destroyed servers under 496 workers](design/last-runs-at-scale.md): nothing lost, the same bits, 95% of the speed | Four of 30, two of them sharing a shard: no loss, and the same bits. Two recorded jobs beside it refuted no promise. The run had **0.7 of the speed** of a calm one with two copies. Shards had three holders again after 55 s, and later after **up to 196 s** |
| The archive: 2% more RAM; 0.97 of the speed on links that are not full | 0.9% to 1.5% at 3 GB; 1.00 at 1 Gbit/s, and **0.96** with no cap. On full links it keeps 0.80 |
| Budgets of 1 : 2 : 4 get copies in that ratio | 6, 12 and 24, against a coordinator with scripted servers |
| A rebuild beside a newcomer, within 1.5 times one without | About 1.0. The loss of a neighbour next takes 2.5 times as long, with a newcomer or without |
| [A rolling restart](design/restarts-copy-no-rows.md) copies under 5% of the rows; its longest step is 0.3 s | None; 0.08 s, with two copies of 592 MB on crowded cores. With archives none either. **Shards of 1 MB are copied several times over** |
| A copy of 3 GB is rebuilt at 0.75 of the idle rate while training keeps 0.9 | **0.68 to 0.74,** while training keeps 0.97 |
| After two losses a shard of 3 GB serves again, within 1.5 times a restart | 0.91 to 0.97 |
| 12 servers of 2 GB lose one each minute: 95% of the speed, and no false `slow` | **0.88 and 0.90,** on one shared disk; no such verdict |
| [An interrupted copy goes on](design/interrupted-copies.md); the three known outages | It does, unless an end restarts or the primary changes; fixed |

## Earlier marks

These are the marks of earlier releases, and the tables above have newer figures for some. Bold figures miss it. They are of `9afc272a`, before the nine rules, and a dagger marks a figure from well before that.

## Speed

[The final measurements](design/final-measurements.md) have every run, and say which are single.

| Mark | Figure |
|---|---|
| `exact` at 1.1 times all-to-all | 1.17 (1.11 to 1.20) |
| `equal-1000` at 1.25 | **1.23** (1.18 to 1.30) |
| `equal-250` at 2.0 | **1.79** (1.79 to 1.83), within the noise of `ab2880d4` |
| Bags at 2.5 | **2.47** (2.39 to 2.48), on memory that had been touched. **1.36**† without that |
| `gpu-pace` at 2.0; `many-tables` at 2.0 | **1.69; 1.39** |
| `uncapped` at 0.85 of free rows | **0.78** (0.54 to 0.85) |
| A host's CPU with 260 and 800 tables, at 0.11 and 0.06 | 0.110; 0.045† |
| A server's, at 0.17 and 0.06 | **0.30; 0.079**† |
| A host on 480 shards at 0.55, and with 8 trainers at 0.45; a server under 50 hosts at 0.7 | **0.63, 0.68; 0.79** |
| The base job: a host at 0.6; servers at 0.75 | **0.85 to 0.91; 0.80 to 1.11.** Both are worse than before the tier, for no known reason |
| 800 tables at 1.5 times the cost of 26; a first step in 5 s | 1.04; 0.2 s† |
| 16 threads three times as quick as 3 | **1.5 times**† |
| The wait at 0.4 on a mature table, and 0.6 on new ones | **0.48;** 0.46 to **0.601** |
| The trainer's thread at 0.33 on 26 modules, and 0.067 on 400 tables | **0.34; 0.09 to 0.10**† |
| A converted model is no slower than PyTorch's sparse tables | 0.60 to **2.23** times†; slower in 6 of 8 |
| No collective in a step | None under DDP. **One vote under FSDP2** |
| A GPU | **Not run on this version.** `step()` waits for the backward pass |

## [Scale](design/short-steps-at-scale.md#the-last-runs) and quality

| Mark | Figure |
|---|---|
| 496 workers: a third of `ab2880d4`'s time beyond the model; a step of 51 ms | **0.83; 169 ms.** An almost empty step took 82 ms† on such machines |
| 260 PyTorch ranks at twice all-to-all | **1.61 to 1.93,** and 1.41 with no cap. The cap was not the limit |
| 1,000 processes at twice `ab2880d4` | **1.05 to 1.56** |
| A destroyed server; a destroyed host | A stall of 1.1 to 2.8 s and the same bits; 9.7 s with timeouts of 5. Two copies of 5 GB took over 32 s |
| A grown-up table: 1.5 times fewer rows; 0.05% | 2.18 and 2.40, at batch 64; +0.000% on `clicks`, **+0.056%** on `visits` |
| The gate at 125 hosts | At most +0.023%. In its smaller jobs `shop` saves **1.15**† against 1.2, as `ab2880d4` does |
| The three failures | Flushes and stragglers hold. A storm of 496 workers moved 0.20 of the rows with shared caches. **Separate caches and `timers` did not run** |

## TorchRec and moving tables

| Mark | Figure |
|---|---|
| Five changed lines, and TorchRec's weights through a save, a resume and a server's death | In `make test` |
| Twice TorchRec at 250 Mbit/s; 1.25 times at 1 Gbit/s; no slower with no cap | **1.87;** 1.44; 1.37 |
| Four ranks import 20 million rows three times as fast as one | **2.6 to 2.8**† |

## Storage†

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
| A save of 2 million rows stalls under 2 steps, or 10 with a drain; 95% of the speed | 1.8 to **2.2;** 5.6 to 6.5; **94%** to 100% |
| The same with 40 million, once | 1.9 to **2.95; 10.3**†; **94%** to 97% |
| A roll-back: the digest through 20 kills; 5% more memory† | Yes, at 512 MiB; 0.6% and 3.1% at 4 GiB without kills, but **11% to 14%** at 512 MiB with 60% changed |
| Four readers with under 30% each; no mixed version; 2,600 ids in 5 ms at p99 | 25%; none; **6.8 to 7.4 ms,** of which the Python client takes 3 |

## Jobs that outlive machines

| Mark | Figure |
|---|---|
| 200 events under torchft | Exact counts, and loss +0.034%† |
| A regroup of 64 hosts in five steps | 1.1 steps†. No mature table |
| Elastic `torchrun`: exits in 3 s; 0.05% of loss† | 0.8 s; +0.019% over 2,500 steps, and **+0.068%** over 700 |
| 95% of the speed over 12 minutes | 97.9% in the one run that had the machine alone. Two disturbed ones gave **89% and 92%** |
| A half-broken server: 80% within 30 s | [5 to 26 s](design/slow-servers.md#figures)†, before the rule's last three changes |
| An hour of calm load moves no shard | None in [one run](design/final-measurements.md#an-hour-of-calm-load) |

## Correctness and the house

| Mark | Figure |
|---|---|
| No known issue gives wrong rows | **[Some do](../docs/reference/known-issues.md)** |
| 1,500 faults; five runs of each scene; 200 power cuts | 1,821, and every rule held; 19 of 20, and the last once it repeats a failed restore; 216 |
| [The promises](../testing/audit/verdicts.md) | **Some are refuted** by known issues. That page has the counts |
| Every planted bug is caught | **One of the audit's 55 was noticed only under other promises than its own** |
| 50,000 new simulator seeds | **28,350,** of which 1,706 had the tier. [Two failed](design/last-seeds-and-fuzzing.md), with no wrong row: one by the checker's mistake, and one is now fixed |
| 1,000 new twin seeds on two versions | **288** on the newest PyTorch and **175** on 2.6, with no failure |
| Ten minutes for each changed decoder | 15 targets, with no failure. **A manifest gained a field afterwards** |
| `f32` and `int8` digests of `ab2880d4`; stored data of formats 4 to 8 | In `make test`. Jobs that mix exact and leased tables [may differ](design/following-the-bottleneck.md) |
| `crates/` under 76,933 lines; the layer about 6,000 | **103,000; 12,200** |
| `make check` in 3 minutes | 1 to **4** on a crowded machine |
| A changelog of 1,000 words; a manual of 25,000 | 980; **28,000** |
| Restructurings; no circle of over three files | A to D, and most of E and F; **`shard` has one of 22, and the cache's lane one of 21** |

## Loose ends

- [The second reading](design/last-second-reading.md) lists two more doubts about restores.
- A free-running step of 1.2 million new ids under a `min_count` takes a quarter longer than under `ab2880d4`.
- The first step after a drained save reads table by table: 234 ms of CPU against 55, with 400 tables.
- Under `in_backward`, `top` takes the all-reduce for loading.
- Each new table still takes its own call to the coordinator.
