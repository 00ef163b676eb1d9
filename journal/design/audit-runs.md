# The audit's runs

[The verdicts](../../testing/audit/verdicts.md) have the latest.

## The last audit of 0.5

No audit had covered PyTorch jobs, forks, namespaces, tokens or the default on twelve machines. So four ranks ran the guides' loop under DDP or FSDP2, under TLS and a team's token, and a launcher restarted them as `torchrun` would.
One table counted every batch, and another was compared with a calm run, bit for bit, in every step of every attempt. Faults were aimed at saves, resumes, warm starts, and the steps that enter and leave windows. Every listed save and every version was read back.
All runs were of development builds, on six cores of a machine whose load was 60 to 150. The rigs are not in the repository.

### What it found

| Finding | What was done |
|---|---|
| **`"skip ahead"` replayed batches,** in windows, at a second restart from one save, and after a refused push | [Fixed,](../bugs/torch/skip-ahead-replays-batches.md) with two more cases that reading found |
| `embank token revoke` succeeded while servers that heard no coordinator went on taking the token, for the 10 s that we watched | It now waits for every shard that may be serving, as a drop does, and otherwise fails |
| A save, a resume or a new job raised `Denied` for a revoked token, where the manual said that a client waits | The manual now says that only lookups and steps wait. Each such call makes a new connection, which cannot tell an ended token from a wrong one |
| `warm_start` raised `CheckpointNotFound`, and not the documented `FileMissing`, when its source pruned the save | Its owner was mending that race already |
| Rows outlived a `ttl` of 16 s by over 29 s. An earlier record had shown the same, and nobody had traced it | Stated in the manual. Each new primary waits anew for a dead writer of any table, unless 2 minutes of silence are logged. Under a `ttl` of 4 s, a row lived 4.4 s beside a dead writer, 4.8 s through failovers every 2 s, and over 40 s with both |
| One lane of the records did not end within 120 s of the last fault, on a healthy cluster whose memory was nearly full | **Not traced,** since its logs were not kept. Nine more runs of that seed ended in time |

Eight healthy shards hid the replay in windows through the first jobs that skipped ahead, since some shard has nearly always just had its turn. One shard showed it in five jobs of five. The rig now draws its number of shards.

Several of our own rules were wrong. A background save's `Conflict` comes from `result()`. A job that wakes inside its own roll-back rightly shuts out its successor. After a reported refusal, rows need not hold a trainer's first updates.
Eviction does not hold updates up until a shard is 65,536 rows over. Servers of 3 or 4 MiB rightly refused some large pushes and restores, so those runs were dropped.
The records' rule for late expiry keeps its bound, and its lane no longer runs beside the one that kills writers.

The PyTorch rig caught the planted bugs `sums-beside-move` and `checkpoint-misses-rows`, and eight kinds of spoilt record. The teams' rig caught a token that was not revoked and a stranger's write, the echo's rig a changed gradient, and the records' checker all 26 of its mutations.
The probes are plain assertions, and were given nothing to catch.

### Before the freeze

From `fa3f4db3` to `caa23b84`, about 160 PyTorch jobs met about 450 faults. One of them took the real ramp. There were 58 trials of tokens and namespaces, and 12 losses of two machines out of twelve.
38 native jobs met about 230 faults while their shards [measured the echo](tagged-visits.md), and the shards' sums in each checkpoint were compared with a calm run's. They found nothing but the above.

### On the frozen code

All rigs ran again on `c1a914ea`, with new seeds, and refuted nothing. [The verdicts](../../testing/audit/verdicts.md#what-ran) have the counts: 17 PyTorch jobs with 53 faults, 133,302 recorded calls with 171, 75 faults in native windows, and the runs of holders and teams.
That is fewer than we had planned, since the machine's load was near 190. Only three of those PyTorch jobs were under FSDP2, and two skipped ahead. The one later fix, `01076c69`, was not audited.

The 313 older verdicts were judged anew against the present documents and known issues, and 55 lines were added. The two lists of promises are now one, without their notes on the documents of 0.2 and 0.3. No line was dropped, and those that a new design has replaced say so.

**Not tried:** a GPU; separate machines; a release build; a power cut that loses unsynced writes; S3; etcd under teams' tokens; TorchRec and torchft; `"keep going"` under faults; more than four ranks; a third holder's or a resumed copy's new paths, which had an attack of their own.

**After the last two fixes,** all 23 of its runs were repeated on a release build of `02b450a1`, with seeds from 501, at once on 32 cores. None refuted a line, in 338 trials and 323,000 recorded calls under 206 faults.
In one of the two records the checker missed one of its own contrived faults, an early expiry. It had caught that before, and we did not trace the miss. So that record says little about expiry.

## The first audit of 0.5

Random faults seldom hit the few milliseconds in which a job enters or leaves windows. So four trainer processes waited at a gate before a chosen stage, a paused server or a cut link held them in it, and the fault came then.
Each job trained a table that counts every trainer's updates, and one under Adagrad whose bits were compared with a calm run's. That rig is not in the repository. Its gates became four scenarios of `make chaos`.

| What | Result |
|---|---|
| 194 short jobs with one of 22 kinds of fault each, while entering, inside a window, inside the all-reduce or while leaving. About a third of them hit the first or last step of their stage | No violation |
| 16 cases of other calls in the middle of a window, such as a delete, a restore or a second job | `next_step` rose in a step that accepted nothing. We had guessed that from reading, and storms of signals had not hit it |
| 60 losses of a pair of 6 servers under such a job and a plain writer. Three pairs shared no shard. 12 more on two shards, at 4 MB a write | No violation |
| 54 losses of one or two servers, each as soon as the status allowed it; 18 changes of `--tolerate` amid faults | No violation |
| 12 rolling restarts; 27 faults amid a restart | No violation. Three restarts with shards of 1 MB copied 7 times the table, since a wait is bounded by the copy that it saves. With larger shards or a low `--copy-rate`, nothing was copied |
| 4 upgrades of a cluster of `6778d184`: after SIGTERM, after a crash, amid a rebuild, and with crashes during the first start | Every row and version as before. The run amid a rebuild was not followed to its end, since its slow copies outlasted the rig's patience |
| 67 faults of `make chaos` with the jobs in windows: seed 7300 with archives, 7311 with three full copies, and 7324 with two copies under TLS | No violation |

The rig caught all five planted bugs that it was given: `sums-beside-move`, `moves-count-after-flush`, `hot-row-keeps-earlier-sums`, `acknowledged-but-dropped`, and `trims-archive-early`, the last as a server's crash.
`make chaos-planted` first missed `hot-row-keeps-earlier-sums`. Bursts of ids did not help, and fixed leases did, so its trial now reaches a table with those.

Two of our own rules were wrong. A lookup need not hold a trainer's *first* updates of a row, since a row that has just turned hot lacks a window and has later steps. And a restore gives rows other versions.
One job did not reach step 1,023 within the rig's minute, before any fault, at a load average of 100. The same trial passed when it was replayed, and others took up to 73 s.

## The audit of the data path

This was the attack on [news by a timer](news-in-windows.md), [the hosts'](lanes-in-windows.md) and [the servers'](a-servers-cpu.md) savings, and [the earned stride](earned-stride.md). It used the rig above, on development builds and a busy machine.
"Before" is `dbc6cd16`, and "after" is `d775e5b8` with the one fix.

| What | Result |
|---|---|
| 96 short jobs with a fault each before, and 40 after. A cut of replies followed by a kill fails over between a part and its read, which is then sent again | No violation |
| 40 faults around the step in which a job leaves for its lag, before; 9 after, in jobs that also try again. 6 saves, restores and resumes inside a try or a wait, before | A calm run's bits |
| 42 faults amid steps of 0.15 to 0.8 s, with D from 10 ms to 1 s, before | A calm run's bits |
| 36 jobs with slow steps beside a writer who overran R in bursts, most of them amid faults, before | Lookups were up to R behind, and never more |
| 4 jobs with a round in every step, on both wires, before and after. Again with servers and trainers under QEMU, as a processor without AVX and as one without AVX-512 | The bits of `6778d184`, in every lookup and at the end |
| 2 upgrades from `6778d184` before, and 1 after. A log with rounds in windows from `eb63613d`, replayed at `d775e5b8` | Every row and version as before |
| The 16 cases of other calls in the middle of a window, after | No violation |
| 1,200 new seeds of the simulator's `windows` mode, before | **Two found that [hot copies counted a flush twice](../bugs/jobs/flush-counts-twice-in-hot-copies.md).** Seed 7300665 did not come to rest in time |
| A flush aimed between a lost answer and its retry, on real processes | 13 of 26 jobs had wrong lookups at `d775e5b8`, and none of 37 after |

The rig's own flushes had never met a late answer, since it gives a job one fault. Reading had not found the bug either. We had looked for what could make the shared answer stale, and the answer was too new.

In seed 7300665 a shard's copy took 93 of the 120 s allowed, at 1 KiB/s, and the seed passes when given 600 s. The plan with visits has 2,000 rows a table, and lacked the least rate that the other large plans have. It was given that for a while.

**Seed 7500180 still failed,** with or without the fix. A trainer's hot copy showed a removal, and a lookup 0.7 s later got the earlier version from the cache, which may serve that for D. From the trace, that lookup is the simulator's second thread, which gets no hot copies.
The real client gives them to every lookup of the job's tables, so we inferred that the model was at fault. [That was later shown, and both seeds' false alarms were mended](final-campaigns.md#false-alarms-that-were-mended).

One starting server died of SIGHUP, which nothing in embank or the rig sends. We did not find the sender.

Not tried: rows on disk, the cap on hot rows and a change of stride on real processes, PyTorch jobs, and release builds.

## Earlier audits

**After the last fixes of version 0.2,** on one busy machine. These commits differ only in `embank.torch`, tests and documents.

| What | Commit | Result | Repeat it |
|---|---|---|---|
| 128 faults with ten jobs, on eight cores | `994d16d` | No violation | `make chaos CHAOS="--seed 470000"` |
| 127 more under TLS, and 129 with 4 million rows | `994d16d` | No wrong row. [Slow drains](../bugs/testing/audit-finds-calls-late.md) refuted promise 9 in both, and 6 in the second | Seed 470003, and 470101 with `--large-rows 4194304` |
| 48 trials of planted bugs | `e861559` | 47 caught. `no-dedup:leased` refuted promises 2, 7 and 8, and not the expected 6 | `make chaos-planted` |
| A synchronous job of 500 hosts and 150 steps, while servers were killed, paused or restarted 16 times | `e861559` | The digest of a calm run | `embank bench --cluster ADDRESS --workload clicks --workers 500 --barrier --batch 64 --dim 4`, with the faults by hand |
| 23,100 simulated clusters | `9b5767f` | No violation | `make sim SIM="--first 9100000 --seeds 1100"` |
| 1,129 of the 3,120 cases of 1,000 twin seeds | `e861559` | No failure | `make twin SEEDS=200000-200999` |
| 16 fuzz targets for 10 minutes each | `3d356b5` | No finding | `make -j8 fuzz FUZZ_SECONDS=600` |

A seed of `make chaos` plays the same scenarios only at the commit that is named beside it, since later commits have added some.

**Earlier in version 0.2,** on one machine that was busy with other work. `make test` runs a short audit of each commit.

| What | Commit | Result | Repeat it |
|---|---|---|---|
| 233 faults in two runs with ten jobs and 4 million rows, on six saturated cores | `84cd502` | No violation | `make chaos CHAOS="--seed 4200 --large-rows 4194304"`, and seed 4203 |
| 235 faults in two runs with ten jobs | `84cd502` | No violation | `make chaos CHAOS="--seed 4104"`, and seed 4103 |
| A short run under TLS | `84cd502` | No violation | `make test` |
| 231 faults in two runs with ten jobs and 4 million rows, on six saturated cores | `f33a013` | No wrong row. [Defects I, J and K](audit.md#full-load-and-what-02-added). One run's restores and calm runs were lost to a mistake of the audit's | `make chaos CHAOS="--seed 4200 --large-rows 4194304"`, and seed 4203 |
| 118 faults with ten jobs | `f33a013` | No wrong row. Defects I and L | `make chaos CHAOS="--seed 4104"` |
| 110 faults with ten jobs, on overloaded cores | `f33a013` | No wrong row. Some calls and updates were late | `make chaos CHAOS="--seed 4103"` |
| A short run under TLS | `f33a013` | Defect H: an old worker was served 13 ms after a restore | `make test` |
| 46 trials of 27 planted bugs | `f33a013` | 43 caught. `no-dedup` in a synchronous job refuted other promises than the expected one, and two were missed | `make chaos-planted` |
| 169 faults | `f33a013` | No violation | `make chaos CHAOS="--seed 4100 --runs 2 --jobs 2"` |
| 87 faults, every scenario once | `960c67b` | No violation | `make chaos CHAOS="--seed 400 --runs 3 --jobs 3 --deal"` |
| 82 faults, every scenario once, in two runs with 35 more workers each, on ten cores that were 96% busy | `2dfc214` | No violation | `make chaos CHAOS="--seed 700 --runs 2 --jobs 2 --deal --background-workers 35 --load-factor 30"` |
| 87 faults, every scenario once, at each of two commits | `2dfc214`, `ffdb2e5` | No violation | As for `960c67b` |
| 83 faults, the same | `aa2fedb` | No violation | `make chaos CHAOS="--seed 100 --runs 3 --jobs 3 --deal"` |
| 163 faults | `12073b8` | No violation | `make chaos CHAOS="--seed 200 --runs 2 --jobs 2"` |
| 25 faults in 16 scenarios, with 70 more workers, on eight cores that were 93% busy | `0af7ed6` | No violation | `make chaos CHAOS="--seed 300 --background-workers 70 --load-factor 30"` plays all scenarios so |
| 79 faults | `fca232e` | One timeout did not name the missing host. Fixed | As for `aa2fedb` |
| 75 faults | `dc878a8` | Own updates were missing from lookups for more than S steps. Fixed | As for `aa2fedb` |
| 24 trials of 19 planted bugs | `ffdb2e5` | Each caught | `make chaos-planted` |

Defects H to L were fixed before `84cd502`, and its runs [repeat the seeds that found them](audit.md#after-the-fixes), once each.
The last part of I, an `export --follow` that exited if it was started in an outage, [has since been fixed](../bugs/checkpoints/follower-exits-in-an-outage.md).
The campaign that [a release needs](../../testing/audit/README.md#before-a-release) has not been run.

The rows below the 46 trials had six jobs and small tables. Before `960c67b`, three rules [excused more than this page does](audit.md#declared-jobs).
The breach of promise 9, in which an error blamed the servers for a paused host, [has since been fixed](three-small-defects.md#a-timeout-that-blamed-the-shards).
No job has been audited on separate machines.
HTTP requests, etcd's replies and the identity file were each fuzzed for ten minutes, with no finding: `make -j3 fuzz-http fuzz-etcd fuzz-identity FUZZ_SECONDS=600`.

**Version 0.1** was audited at `d401fd0`, without jobs, which a bare `--declare` now leaves out. The last three rows are not part of the audit, and name their own commits.

| What | Result | Repeat it |
|---|---|---|
| 1,124 faults on one machine | No violation | `make chaos CHAOS="--seed 500 --runs 21 --jobs 7 --declare"` |
| 160 more, with 78 workers and a heavier load | No violation | `make chaos CHAOS="--seed 600 --runs 3 --background-workers 70 --load-factor 4 --declare"` |
| 100 faults on 10 virtual machines, with 78 workers | No violation; promise 9 was not tested there | [testing/audit/README.md](../../testing/audit/README.md#on-separate-machines) |
| 12 planted bugs | Each caught, under the promise that it breaks | `make chaos-planted` |
| 100,000 simulated clusters, at `a745ba7` | No violation | `make sim SIM="--mode undeclared --seeds 100000"` |
| 57.6 million states of the failover model, at `8e81c70` | No violation | `make model` |
| 9 fuzz targets for 10 minutes each, at `3ffee58` | No finding | `make -j9 fuzz FUZZ_SECONDS=600` |

On the way to 0.2, at `8383388`, the same checks found no violation in 213 faults (`make chaos CHAOS="--seed 1900 --runs 4 --jobs 4"`).
Nor did the simulator, in 5,000 clusters, 4,000 more with shared caches, 1,000 with `compact` and 500 with rows being removed.

**On one machine** the 1,284 faults were 388 kills, 333 partitions and 48 one-way ones, 204 pauses, 95 wiped disks,
48 rolled back, 24 corrupted and 24 filled, 72 spells of lost replies, 24 of lost packets, and 24 orderly stops. They
hit servers, coordinators, etcd and workers; 18 fell inside a checkpoint, 13 inside a restore, 19 inside a rebuild and 49 inside
a move. Every shard had two copies again 0.3 s after the healing at the median, and 3.0 s at worst. The only help given
was the runbook's: `rewrite-map` after etcd was emptied, and `accept-loss` after the two cases that head the list above.

**On separate machines** they were 36 power cuts of one machine and 31 of all servers at once, each dropping unsynced writes;
3 machines destroyed; and 10 each of slow disks, packet loss and clocks set wrong by up to a year. Faults came every few
seconds, whether or not the last was mended. Two copies were back after 0.8 s at the median, and 5.9 s at worst.

![Faults, throughput and waits in seed 500](../../docs/plots/chaos.png)

The tables are small (13 MB) and the load is light: about 5,000 audited rows a second are looked up, beside up to 10,000
bulk updates. So these runs say nothing of how long a large rebuild takes, and only eight workers' calls are recorded.
[performance.md](../../docs/reference/performance.md) has a failure at full load.

Earlier runs found four violations, all failures to recover and all fixed, and the exception that heads the list of what is
not promised. [The journal](audit.md) tells them, and where the audit itself was wrong.

## After the flat step

At `29d22f41`, `python -m testing.audit chaos --seed 9200 --runs 3 --jobs 3 --deal` played every scenario once, with 146 faults, on 12 cores of a machine that was otherwise busy.
No row was lost, doubled or wrong. **Promises 6 and 9 were refuted 61 times, each by a drain that waited 2.8 to 4.9 s** while some other fault was in force.
In one of the runs, the two jobs whose drains were slow took at least 1.4 s in every drain, and under 0.5 s on a calm cluster. A small job's drain takes about as long as under `ab2880d4`.
So we suspect 62 empty rounds on crowded cores, as in earlier runs, which [a later run](quick-drain.md) has shown and mended.

## After the tier and the new saves

At `4d2048f6`, `python -m testing.audit chaos DIR --seed 9400 --runs 5 --jobs 5 --deal` ran once, in a `dev` build on 20 cores of its own. Every promise held through 157 faults.
It has no scenario for background saves, versions or TorchRec.

An earlier short run had caught the restore in place: while a restore of all tables had them closed, old workers got `TableDropped` in place of `HistoryChanged`. The new history now begins at the closing.

## Other runs before the last audit of 0.3

| Commit | Run | Result |
|---|---|---|
| `c0754832` | The last audit of every line: 25 runs of scenes with 379 faults, a drill, and 155 reproductions | No wrong row. One scene had late lookups, and three reproductions failed on overloaded cores |
| `b78af1a4` to `f02c4079` | 39,100 simulated clusters, from seed 420000500 | One failed, by a mistake in a new check |
| `afe3d64d` | The short fault injections, on an overloaded machine | One of 14 refuted promise 9, by a wait of 2.6 s |
| `30c7de4f` | `chaos --seed 990200 --runs 3 --jobs 3 --deal` | Every promise held through 133 faults |

## The last audit of 0.3

The audit had nothing for background saves, roll-backs, versions, `int16` or half-broken servers. To judge a save by the records of all steps before it would mean following each roll-back's branch.
So the new job keeps the totals that its rows must hold in its dense state, and a save, a version or a table is right only if it equals that ledger.

Our list of promises had also drifted: C4, V3 and D2 had been reworded to fit the product. They have their first words again.
Lines that used to be held "as the documents qualify it" now count as narrowed, which is why there are so many more of those.

**The rehearsals,** mostly on `9d726184`, with 12 cores:

| Seeds | Run | Result |
|---|---|---|
| 40902 to 40905, 41000 to 41003 | At a load of 340, since `nice` does not count between sessions under Linux's autogroups | Useless: late calls, ranks that never started, and a starved server that was not relieved among starved peers. No wrong row. We stopped the four long ones |
| 40912 to 40914 | Three new scenarios alone | Versions seemed to name a wrong step after a roll-back. The audit's own job had not resumed its count |
| 41020 to 41022 | 137 faults | One run ended because the new job, which drew its kinds of save at random, made no second background save in time. It now takes them in turn |
| 41030 to 41035 | 175 faults with rows on disk, at half the load | **Seed 41032 refuted promise 9:** see below |
| 41040, 41041, 41050, 41051 | 125 faults at `92f56d1b`, four runs at once | In 41041, loading PyTorch took 37 s of the minute for a save. Ranks now get the same time to start as other processes |
| 41052, 41060, 41070 | | Stopped to free the cores |
| 4101; 4100 | Each scene; a drill | One scene took `torchrun`'s own SIGTERM for a failed resume. It now excuses that if the other rank was killed |
| | 53 planted bugs | Each was noticed. We had expected `loaded-row-looks-unchanged` to spoil a version, but it fails a later roll-back first, so its trial now expects promise 8 |

**A connection that was never dialled again.** In seed 41032 a host was cut off for 9 s, and its job stalled for 5.4 s more. One connection had stayed up for 14.3 s, which is where TCP's sixth retry falls.
Any reply stopped the client's timer for silence, even if a later request had been lost, and keepalive does not run while bytes are unacknowledged.
Three simple cuts failed to reproduce it, because those clients sent something again, which restarts the timer. `c05fe9f8` fixed it, and that seed held on `9afc272a`.

**Cores.** A run with all jobs takes about 3.3 cores while it plays, and half the load saves little. Four at once on 12 cores made every scenario slower.
So most faults of the last audit had a third of the jobs beside them, by `--declare`, on 2.3 cores a run.

**Its seeds** were 52000 to 52013 with all jobs, 52100 to 52102 and 52110 to 52114 with rows on disk, and 52200 to 52215; 52101 to 52105 for the scenes; and 5200 to 5211 for the drills.
The trial of `no-wait-for-backup` passed in the rehearsal and missed promise 1 then. Its trainers flush in one step of twenty, and the stranded primary acknowledged for about a second, so we infer that no flush covered a lost update. The record was not kept. They should flush after every step, as in `depose_primary_amid_flushes`.
