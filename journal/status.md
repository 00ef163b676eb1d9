# Status

## Bugs

All 181 listed bugs of `0b440a62` are fixed. [Each has an entry](bugs/README.md), as have the testers' later finds.
[The README](../README.md#known-issues) lists the 42 open ones, each of which has an expected failure. Seven are [older](../docs/reference/known-issues.md), and no fix of those was built. These are the others:

| Kind | Open | Tried |
|---|---|---|
| Loss | A woken job can replace its successor's save, in six cases | [The other cases are fixed](design/who-owns-a-folder-of-saves.md). Sound programs make the same calls as these |
| Loss | A late starter in a stale term can replace the live job's save | [Fixed in part, twice](bugs/torch/slow-starter-took-the-folder.md) |
| Loss | A save after an undrained close can lack a peer's gradients | [It now waits for the peer](bugs/torch/save-after-an-undrained-close.md). A stricter wait [held up sound programs](bugs/torch/wait-for-a-closed-job-held-up-others.md) |
| Loss | A restart loses a shard whose two copies are both damaged | Running copies mend each other. `salvage --with` merges them. [At a restart, that gave wrong shards](bugs/storage/restart-with-two-damaged-copies.md) |
| Loss | `salvage --with` stops at damage right before a failover, and says so | No. [Damage further back is fixed](bugs/storage/salvage-stopped-at-an-overruled-tail.md) |
| Loss | A nearly full disk does not keep a copy with a damaged log | [Other disks keep it](bugs/storage/restart-wiped-a-log-damaged-copy.md). Here it would keep its replacement out |
| Loss | After a pause, `max_rows` can evict steady rows with under 64 occurrences | [Fixed for popular rows](bugs/retention/pause-evicted-steady-rows.md). The same fix for all evicted fresh rows |
| Loss | `Table.update`, or an older term of its sum, ends the wait of expiry for a gradient in `.grad` | No. [The same with a second optimizer is fixed](bugs/retention/two-modules-share-one-date.md) |
| Wrong answer | An evaluation on several hosts lacks held gradients | [Three fixes failed](design/evaluation-on-several-hosts.md). A new protocol is left |
| Wrong answer | `prefetch` loses its read-ahead if it cannot see that the loader has a stream | [Streams that it can see are fixed](design/prefetch-after-an-early-stop.md) |
| Wrong answer | `prefetch` misses some kinds of reused batch | [Two fixes refused sound loaders, and were undone](bugs/torch/prefetch-missed-reused-numbers.md) |
| Wrong answer | A version's number is used again if its URL is emptied, and the cluster does not know the URL or the publisher has two paths to it | [Fixed where it does](bugs/checkpoints/restarted-publisher-reuses-a-number.md). The rest would break 0.3's interface |
| Wrong answer | `Reader(folder)` misses a roll-back on another cluster | No. [An experiment leaves the same mark](bugs/checkpoints/reader-misses-a-roll-back-elsewhere.md) |
| Wrong answer | An oversized step takes several optimizer steps | [Its decay is fixed](bugs/jobs/oversized-step-decays-twice.md), and most such exact steps are refused first |
| Wrong answer | Emptying an empty `optimizer.state`, or one table's entry, leaves the rows' state | A fix lost state, and was undone |
| Wrong answer | So does emptying a separate dense optimizer's, in four cases | [The other cases raise](bugs/torch/separate-clearing-was-missed.md) |
| Wrong answer | A gradient that is rewritten after a step misses the rows | A fix applied gradients twice, and was undone |
| Wrong answer | An import without ids can miss a gap in its parts' ranges | [Four versions of the check closed the other cases](bugs/checkpoints/import-passed-a-gap-in-places.md) |
| Wrong answer | `tables()` can leave tables out without etcd, or under a lost map | [Two fixes closed the other cases](bugs/cluster/listings-that-still-miss-tables.md) |
| Outage, or wrong answer | An undrained optimizer's state dict is refused on several hosts, resets the rows' state, or passes another worker's training | [Fixed until the job's next step](bugs/torch/state-dict-raced-the-last-step.md) |
| Outage | A sound host's save is refused, in several orders of terms and names | [Analysed](bugs/torch/colleague-in-the-next-job.md), and [fixed in part](bugs/torch/restart-was-refused-for-an-older-save.md). 0.3 refused none |
| Outage | After any accepted loss, a damaged copy can become an orphan that keeps its replacement out | [Fixed for most damaged extents](bugs/storage/old-loss-made-an-orphan-of-a-damaged-copy.md). The rest of those are new since 0.3 |
| Outage | A save after an undrained close can end the next term or job. In 0.3 it did not | [Narrowed once, and kept for the loss that it prevents](bugs/torch/wait-for-a-closed-job-ends-the-next.md) |
| Outage | A used `prefetch` cannot be pickled. In 0.3 it could | [No](bugs/torch/used-prefetch-cannot-be-pickled.md) |
| Outage | A copy of a `prefetch` refuses its loader's own code. In 0.3 it did not | [No](bugs/torch/copy-of-a-prefetch-refuses-its-loader.md) |
| Outage | Very large free-running steps time out, which is C2's script | [In part](bugs/jobs/large-free-running-steps-time-out.md) |
| Outage | A cut-off torchft host holds up its only peer | [Analysed](design/a-cut-off-host-under-torchft.md) |
| Outage | A trainer's path that drops only large packets is not found | [A probe blamed sound servers](design/probing-with-full-packets.md) |
| Outage | A new table is unusable if the only coordinator dies at once | [No](bugs/cluster/new-table-needs-its-coordinator.md) |
| Other | A fresh gradient can be reported as late. In 0.3 it was not | [Fixed in part](bugs/retention/fresh-gradient-is-reported-as-late.md) |
| Other | After a rank's objection, fresh updates can be reported as late. In 0.3 they were not | [No](bugs/retention/objectors-gradient-keeps-its-date.md) |
| Other | All hosts fetch their hot rows at once after a drain | [A fix failed](design/refetching-after-a-drain.md) |
| Other | A first large lookup waits behind a crowd of slow readers | Later ones do not |
| Other | An import takes a total of rows in its parts' names for a count of parts | [No](bugs/checkpoints/total-of-rows-passes-for-parts.md) |
| Other | A host that is paused amid a redial passes for gone | [No](bugs/jobs/host-paused-while-it-redials.md) |

The outcomes of the leads are listed for [jobs](leads/jobs.md), [PyTorch](leads/torch.md), [saves](leads/saves.md), [serving](leads/serving.md) and [the cluster](leads/cluster.md).
Four of [the contradictions](design/contradictions.md) were settled by a narrower promise.

### Fixes that leave a gap

None of these has a case. Each bug's entry has its other remaining triggers.

- Workers can limit an untrained table that they or `convert` made.
- A step that another host objects to still ages rows.
- If a node is silent for 3 s, the order of two savers is unknown, and a woken job can get through.
- An import without ids does not read `rows-0` and `rows-16k` as a count, nor bare digits with a gap.
- A copy that missed a change of a table's shape serves none of its rows. `accept-loss` keeps them for `salvage`, and names the table unless 0.3 made the change.
- A host that leaves a job undrained waits one timeout in its save, if its regrouped peers stand idle with gradients.
- Trainers that `convert` or roll back still need the operator's token.
- A save does not resume after a ninth rounding without training.
- Under `in_backward`, a `zero_grad()` that was meant to skip a batch raises only after the push, [as it must](design/skipping-a-batch-under-in-backward.md).
- Before Linux 6.15, a connection can stay silent for 3 s after a cut, and the audit's `counting` run can then fail.

### Programs of 0.3 that now raise

The changelog has them all. These are the likeliest to be met:

- a new run that finds trained rows under its tables' names, without `if_exists`;
- a restart from a plain state dict of small tables, without `replace_current_rows()`;
- skipping a batch by the dense optimizer's `zero_grad()` alone;
- `OneCycleLR` with its default `cycle_momentum`, on a table with SGD or Adam;
- closing an undrained job while no server answers, unless its cluster is a local one;
- a solo job's lookup after a refused update, if only its steps catch `UpdatesLost`.

### Testers' leads that nobody has followed

- Rows once lived for 22 s of training under `ttl=8`. One hang alarm of an audit, and one timeout at a job's first step, were not traced.
- In one record of calls, 70 of 6,000 rows outlived a `ttl` of 16 s by about as much as a silent host may add. It was not repeated.
- A solo job with the default staleness once lost hot rows to eviction on busy cores. Over 70 tries did not repeat it.
- Under an old map, a table that a restore had replaced once raised a false `TableDropped`.
- Mending skips a table that is being loaded.
- torchft stalls for 12 to 30 s at a lighthouse's restart.

### Checks

- Of the 366 scripts of the listed and earlier bugs, 347 were right at `573b5aa2`. Sixteen are outdated, and [their ports](design/last-reading-of-scripts-and-tests.md) passed. L29 needs a build of 0.2. P37's set-up timed out once, and it passed when run again. **C2 fails:** its shard keeps serving, but its hosts time out.
- Records of calls: 1,146,730 calls under 2,200 faults at `437dca6f`, and 799,307 under 1,515 at `b1be3fe5`. Their finds are fixed or listed, but for the late expiry among the leads.
- `test_a_killed_host_is_given_up_long_before_the_timeout_and_a_paused_one_is_not` once took a paused host for gone, on busy cores. Nearly 700 tries did not repeat it. The open bug of a redial may be its cause.
- Every fix but the last line in `_emptied.py` had a new tester, and nearly every tester found regressions.
- Some tests were not seen to fail without their fixes: those of the degraded log, of most early restore fixes, of the later fixes of paddings, parts' names and roundings, of a second coordinator as witness, and of `top`. Those of etcd's polls and of a slow job's sound host fail only now and then without theirs.
- [The second reading](design/second-reading-of-0.4.md) leaves the simulator's excuses loose, and a sync before a rename untested. One limit of `test_no_room.py` is 7 s, where 0.3 had 2.
- Single failures that were not traced, and did not repeat under load: `quarter-cpu`, and `test_rows_wait_beyond_their_ttl_for_an_update_that_was_made_in_time` in a run in which the disk filled up.
- The campaigns fell short. The audit had 527 of 1,500 faults, the drills 4 seeds and the twins 18 of 300, all before the last fixes, and none failed. Nothing ran on a GPU.
- The simulator ran about 10,000 of 20,000 seeds on nearly the final code, in 12 of its 30 modes. Two failed, and still do: in one [a drain ends too late](bugs/testing/planted-lease-bug-was-caught-by-luck.md), and in one [the only whole copy is lost](bugs/testing/simulator-missed-a-stated-limit.md).

## Marks

The latest figure for each mark. Bold figures miss it. The final product code is that of `9afc272a`, and a dagger marks a figure from well before it.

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
| No known issue gives wrong rows | **[Some do](../README.md#known-issues)** |
| 1,500 faults; five runs of each scene; 200 power cuts | 1,821, and every rule held; 19 of 20, and the last once it repeats a failed restore; 216 |
| [The promises](../testing/audit/verdicts.md) | **Some are refuted** by known issues. That page has the counts |
| Every planted bug is caught | **One of the audit's 55 was noticed only under other promises than its own** |
| 50,000 new simulator seeds | **28,350,** of which 1,706 had the tier. [Two failed](design/last-seeds-and-fuzzing.md), with no wrong row: one by the checker's mistake, and one is now fixed |
| 1,000 new twin seeds on two versions | **288** on the newest PyTorch and **175** on 2.6, with no failure |
| Ten minutes for each changed decoder | 15 targets, with no failure. **A manifest gained a field afterwards** |
| `f32` and `int8` digests of `ab2880d4`; stored data of formats 4 to 8 | In `make test`. Jobs that mix exact and leased tables [may differ](design/following-the-bottleneck.md) |
| `crates/` under 76,933 lines; the layer about 6,000 | **103,000; 12,200** |
| `.ci/run` in under 15 minutes; `make check` in 3 | 12.4; 1 to **4** on a crowded machine |
| A changelog of 1,000 words; a manual of 25,000 | 980; **28,000** |
| Restructurings; no circle of over three files | A to D, and most of E and F; **`shard` has one of 22, and the cache's lane one of 21** |

## Loose ends

- [The second reading](design/last-second-reading.md) lists two more doubts about restores.
- A free-running step of 1.2 million new ids under a `min_count` takes a quarter longer than under `ab2880d4`.
- The first step after a drained save reads table by table: 234 ms of CPU against 55, with 400 tables.
- Under `in_backward`, `top` takes the all-reduce for loading.
- Each new table still takes its own call to the coordinator.
