# A third holder

## The problem

With two copies, a shard is on one copy for as long as a rebuild takes. For shards of 31 GB under training we estimated two minutes.
If one of 240 servers loses its disk every ten minutes, some shard then loses both copies about once a day. That figure is arithmetic, and not a measurement.
What we did see on real processes: destroy one holder, then the other during the rebuild, and the shard is lost. No speed of rebuild cures that.

## The options

| Option | For | Against | Chosen |
|---|---|---|---|
| Commit on two of three | The slowest disk does not count | No single holder has every commit, and the rules of eligibility rest on just that | No |
| Commit on all three | Eligibility and fencing need no new rule | The slowest of three disks counts | **Yes** |
| A new third joins the epoch at once and takes its rows later, as a new backup does | The log is on three machines sooner | A log without rows survives no further loss. And the kept log, the backup without room, the recall of a former holder and the primary without rows would each need a second case | No |
| A third joins as a learner, once it is whole | All of those stay about the backup alone. Changing the setting on a running cluster is the same code as a repair. No commit waits for a server that is taking a copy | Each loss costs one more switch. While one holder is away the shard has two, and the status must say so | **Yes** |
| Choose the cheapest triple in a repair | | The search over pairs is already quadratic, and the ranking of pairs must not change for clusters with two copies | No: the pair first, then the third |

So the rule is that **a third holder always has the rows**. `Pair` gained `third`, a member with a role. `Primary` gained one more follower that commits and leases wait for.

## Decisions on the way

- **A slow or full follower stays unless another server can take its copy.** The first sketch dropped it, since the shard can go on with two. But that trades a promise for speed without anyone's asking.
- **A third is not dropped while the pair is failing too.** Otherwise SIGTERM to a whole cluster would leave two current copies on disk, and one stale.
- **No copy on a third machine is spare while a shard lacks its third.** Otherwise a server that restarts would be told to delete the copy that it is about to be recalled for.
- **After a power cut a shard waits for all three,** or for `embank forget`. Two that are back may both have old disks, and nobody can tell an absent third from a destroyed one.
- **The backup's rows come first.** After two losses the third is copied only once the second is whole, so that the last copy's link serves one rebuild.
- **A learner that relieves nobody names its own server** in `replaces`. A stored field may not change its type.

## What the model found

We had assumed that leases need no new rule. The model showed a stale read within seconds, with no restart at all. A follower remembered only the last lease that it had granted.
With two holders that is enough. With three: A leads, and hands over to B, but does not hear of it. C follows B, which replaces C's record of A's lease. B resigns and releases its lease, C leads at once, and A still reads.
The code did keep the later of two ends, but B's release erased both. A follower now keeps each primary's lease apart (`replica/src/replication/grants.rs`). 400 seeds of the simulator had passed with that bug.

## How it is checked

- The model has three holders, of which any epoch may lack the third, and two old disks. It finds a commit without the third and a read without its lease, and that three old disks are beyond it.
- The simulator's mode `three-copies` runs the modes that attack servers with a third holder. It harms two disks at once, cuts two holders off together, and changes the setting meanwhile. It catches the planted `no-wait-for-third`.
  A staged scenario catches `third-grants-no-lease`.
- On real processes, two holders of a shard are destroyed under a synchronous job, which ends with a calm run's bits.

## The attack

A model that had not written it attacked three full copies on real processes, with a development build on four cores of a busy machine. It found no loss and no wrong answer.

**The mark.** Each of the 15 pairs of 6 servers was destroyed under a synchronous job, at once and 2 s apart, in a new cluster of 12 shards each time.
All 30 jobs ended with a calm run's bits and no command, and each cluster came back to three copies in the same history. In 8 of the 30 the two servers shared no shard. The table had only 3,000 rows, so rebuilds were short.

| Tried | Outcome |
|---|---|
| The audit with `--tolerate 2`: two holders wiped at once or in a row, damaged, rolled back or cut off together, a wipe while the setting changes, and 25 of its older scenarios | Every promise that was tested held, in two runs with 92 faults. With two copies, `wipe_two_disks` fails as it should |
| Believing the status. Soon after a kill, SIGTERM, wipe, drain or change of the setting, as many servers were destroyed as `tolerates_now` allowed | Nothing was lost in 114 rounds, of which 78 destroyed two |
| SIGTERM to all servers, in five orders and paces | All stopped within a second, and came back whole |
| A power cut, and then two old disks, two empty ones, or a lost or old map | Nothing was lost. An empty or absent disk needs `embank forget`, as documented |
| Each pair of three copies damaged, and the sound one destroyed after the healing | Every row was right |
| Rounds of 120 MB, with two holders destroyed among them | Each update was applied once |
| A cluster of the last release, upgraded and told to tolerate two, then two holders destroyed | Every row was right |
| A full or slow disk under the third holder | With four servers its copies move. With three it stays, so writes are refused or slow until it is mended or the setting is lowered |

**What broke** was a leak. While a shard lacked its third, no old copy of it was deleted, even one on a holder's own machine, which can never be recalled. With a rack down, a move within another rack so freed no memory.

**By reading, and not run:** a third copy never gives its room to another shard's second. So after two losses in a cluster that is fuller than the sizing guide allows, one shard may stay on one copy while others keep three. The status says 0 then.

**The changed tests** are as strict as before. The model keeps each earlier case and bound, and the harness now waits for more. One new test took a shard's holders from a status that a move could have shortened, and now waits for a whole one.

## The archive

A third full copy takes half as much memory again, which is what a large cluster is short of. The archive keeps only files: a base, and the log since the base's scan began.

| Question | Options | Chosen, and why |
|---|---|---|
| Who sends the base? | The backup, which has the time. The primary, which has the code | The primary. `Copier` and its pace are reused as they are. The backup would need sessions of its own with the archive |
| When? | After each of the primary's flushes. By the archive's own log | By its log, against the interval that the primary would have with all rows in memory. A primary with 2% of its rows in memory flushes 50 times as often |
| How does it report its rows? | A new state. `Loading`, with a flag | `Loading`. Every rule that does not know of archives then errs on the safe side: the rows are there, but cannot serve yet |
| What replaces a lost full copy? | A new backup, by a copy. The archive, by loading | The archive, if its server has the memory. The search for the cheapest pair chose that by itself, the shard has two whole copies throughout, and bases are really loaded now and then |
| How does it load? | Drop the replica and open it again. In place | In place, by one new command to the disk (`Rewind`). A replica must outlive its role, since it remembers the leases that it granted |

After a power cut the archive may have the only longest log, and so be the only eligible primary. Loading it would take memory that nobody has reserved, on every such shard at once.
So an archive that leads loads only if its backup has no rows, or has not relieved it within eight failure timeouts.

The simulator's mode `archives` ends each run by loading every archive and comparing its rows, and every start of a simulated server also salvages its folders. It catches the planted `trims-archive-early`.
One of its first 500 seeds failed, and we suspected the archive. The fault was in the salvage of an ordinary copy: of two saved rows from one entry it took the higher version, which can be a row that the replay made before the true one arrived.
The model needed no change, since it has no rows.

## What it costs

Measured at `5c61c334` on a fresh machine of 32 cores, with a release build: the scoreboard's jobs of 400 steps on a new table, and four servers on one disk. The three settings took turns in a rotating order.
A wrapper gave `embank init` its flags, and summed the servers' memory, disk and writes, in MiB, at each job's end.

| Line | Setting | k samples/s | Median over two | ms a step | Bytes a sample | RAM (RSS) | Disk (du) | Written | A server's CPU, ms a step |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| equal-1000 | two | 156.9, 167.2, 157.6 | | 26.11, 24.50, 25.99 | 861 | 1616, 1617, 1577 | 2008, 2143, 2188 | 777 | 19.6, 18.3, 19.2 |
| | three | 148.5, 153.8, 153.9 | 0.976 | 27.58, 26.63, 26.62 | 1070 | 2294, 2313, 2278 | 2852, 2893, 2978 | 1166 | 27.5, 26.2, 26.6 |
| | archive | 146.5, 159.6, 144.5 | 0.930 | 27.95, 25.67, 28.35 | 1071 | 1691, 1704, 1701 | 2368, 2332, 2495 | 1166 | 24.5, 22.6, 25.2 |
| uncapped | two | 229.8, 219.3, 223.1 | | 35.64, 37.36, 36.72 | 695 | 2156, 2158, 2160 | 3172, 3301, 3125 | 1246 | 28.9, 29.5, 29.5 |
| | three | 227.5, 216.8, 219.4 | 0.983 | 36.02, 37.79, 37.34 | 865 | 3133, 3128, 3133 | 4753, 4475, 4560 | 1869 | 38.0, 37.6, 38.4 |
| | archive | 222.1, 219.9, 218.1 | 0.986 | 36.89, 37.26, 37.56 | 865 | 2244, 2243, 2243 | 3824, 3711, 3740 | 1869 | 33.7, 35.0, 33.6 |
| equal-250 | two | 126.4, 123.6, 128.0 | | 32.41, 33.13, 31.99 | 862 | 1598, 1579, 1607 | 2144, 2072, 2159 | 778 | 20.3, 19.1, 19.5 |
| | three | 103.1, 102.3, 104.1 | 0.816 | 39.73, 40.05, 39.33 | 1071 | 2303, 2302, 2303 | 2939, 2982, 2988 | 1167 | 27.5, 26.5, 26.8 |
| | archive | 103.6, 101.6, 101.9 | 0.806 | 39.53, 40.32, 40.19 | 1072 | 1692, 1692, 1690 | 2515, 2540, 2479 | 1167 | 25.5, 23.6, 23.5 |
| slow-servers | two | 221.2, 218.7, 236.6 | | 37.03, 37.45, 34.62 | 695 | 2146, 2145, 2145 | 3168, 3244, 3244 | 1246 | 29.7, 30.7, 28.2 |
| | three | 189.4, 188.6, 189.2 | 0.855 | 43.24, 43.44, 43.31 | 866 | 3116, 3091, 3108 | 4593, 4597, 4622 | 1870 | 37.1, 35.1, 36.1 |
| | archive | 190.2, 188.5, 188.5 | 0.852 | 43.07, 43.45, 43.47 | 867 | 2219, 2195, 2203 | 3744, 3823, 3829 | 1870 | 32.5, 31.4, 32.7 |

All 36 jobs applied each update once, and the held-out loss was the same in every setting. The archive misses its aim of 2% more memory, and its aim of 0.97 on `equal-1000`, where three runs do not tell it from a full copy.
The disk's column is probably mostly room that was reserved ahead. Writes rose by exactly half for both kinds, so no base was probably ever renewed.

## The default

A new cluster on twelve machines or more gets archives. That was built in `cdef14df`, and held back until the archive had run at size.
It then did: on 30 real servers under 496 workers, with 152 million rows, three servers were destroyed, two of which shared a shard, and the job ended with a calm run's digest.
Twelve is a judgement from the arithmetic above, and not a measured threshold. The price is that of the table above: on full links, 15% to 19% of the speed.

| It reaches | What we did |
|---|---|
| `embank init` | The coordinator counts the machines that are up as it places the shards, since `init` may be run before they have joined. Servers with one `--machine` count once. `init` prints what the cluster tolerates |
| `embank up` | The same, since each of its servers counts as a machine. They share one disk, so `--tolerate 1` is the cheaper choice there |
| An existing cluster, or one that grows to twelve | Nothing changes |
| `embank.local` | Nothing, since it has one server |
| `embank bench` | Its new `--tolerate` is 1 at any size, and the report names it. With `--cluster` the report has that cluster's setting |
| `python benchmarks` | It sets `EMBANK_TOLERATE=1` unless that is set, and prints it. Earlier builds ignore the variable, which they would not do with a flag. The CSV files have no column for it |
| The simulator and the audit | Nothing, since both always name the setting |
| etcd | With three members, two losses can stop failover though no row is lost, so the guide asks for five |

## A would-be third holder on a full disk

While a shard lacked its third holder, no copy on a third machine was spare. So a server that was dropped for a full disk kept the files that had filled it, and refused the writes of its other shards.

| The copy | Now | Why |
|---|---|---|
| A log without rows | It goes, unless its [copy may go on](interrupted-copies.md) | Both holders have the rows, so it can complete nothing |
| Rows, on a disk with room | They stay, as before | They may be recalled |
| Rows on a disk that has been full for 2 s, while another server could take the place | They stay until that one is whole | Nothing goes before its replacement |
| The same, if no other server could | They go | They lack the latest updates, so they count for no promise, and only their going lets the server take writes or a new copy |

As before, a copy is deleted only after both holders have reported whole rows since it was found unneeded. The price is in the last line: if the disk is full of something else, deleting may not help, and the rows would have been a better start than none after two more losses.
We first meant to keep just the copies that can be recalled. But a full server stops a synchronous job, so the log never moves past such a copy, and it would have stayed for ever.

**The attack** found no loss. In 11 trials on real servers a learner's or a former third's disk was full. In 8 of them one holder was destroyed, or both were killed, within 2.1 s of that or of the former third's start, and its files stayed. In the other 3 they went. Every row was right afterwards, with the third as the only holder left.
No loss fell between the verdict and the deletion.

It did find [a loop](../bugs/storage/third-holder-was-copied-without-end.md), since fixed. If the log that a copy has to keep outgrows the disk, the files go and the same server is chosen again at once: 16 times in 50 s at worst, with 11 times the shard's rows sent.
That is still the smaller evil. In one pair of runs with three shards and one tight disk, the earlier build refused writes until the trainer gave up. This one deleted a copy once, held a write up for at most 0.9 s, and became whole.

**At 75% of the memory,** which the sizing guide allows, twelve simulated servers with 48 shards and archives lost each of eleven pairs. Every shard had three holders again within 5 s, and the fullest server used 88% to 92%.
Twelve real servers with rows kept in memory did the same after both full copies of a shard were destroyed, on a table of 100 MB. Disks were ample in both, so the guide's sizes for disks were not checked.

## What two losses need besides

| Need | What there is |
|---|---|
| Something reads a base | The scrub reads its files daily, and the archive loads them once in 3.5 to 7 days. A restart begins both anew, and a load is skipped while the server lacks the memory. On real servers with `--scrub-period 2`, the archive was scrubbed, and loaded every 10 s |
| Five members of etcd | Only the guide asked for them. A coordinator now counts etcd's voters, and the status and an alert ask for five |
| A `timeout` that outlasts the loading | The example and the Kubernetes job had the default of 60 s. Both now take `--timeout`, and the job passes 900 |

## What is not built, and what the next builder must know

The bound on the log, the regular load and the roles after a restart [came later](restarts-copy-no-rows.md).

- **Its costs were not compared at size.** Beside the short jobs and the run on 30 servers above, we have one run of a development build on a busy machine, with one shard of 222 MiB and 1 GB of log.
  The archive's process took 76 MiB, all of it buffers, against 291 for the backup. Its log stayed as short as theirs. After both copies were killed, the shard served again in 1.3 s.
- **A base is scrubbed, but not loaded on a schedule.** Checksums show that its bytes are those that were written, and not that a new release replays its log to the same bits. `embank tolerate ADDRESS 2 --full-copies 3` loads them all.
- **A restart shuffles roles.** The archives of a stopped server's shards load, and it returns as their archive. Balancing then swaps some back. No row is sent unless a base falls due, but each swap is a load.
  A holder that turns archive also counts all that it has logged as its log, so it usually takes a new base at once. Waiting for a server that is only restarting would cure both.
- **A change of primary abandons a base that is arriving.** Through other changes of epoch it [goes on](interrupted-copies.md). `--max-replay` bounds when a base begins, and not the log.
- **An archive on a full disk cannot make room,** since a new base must be whole before the old one goes. It leaves if another server has room. Otherwise writes are refused until someone frees disk or tolerates one loss.
- **Room for the second base is checked only when an archive is placed.** The time of a base goes by the primary's spare disk, until the archive's own is nearly gone.
- **An archive that is the last holder loads whether or not its server has the memory.** With the default `--min-in-memory` it leaves rows on disk.

## The attack on the archive

A model that had not written it attacked the archive on real processes, with a development build on a busy machine. It found no loss and no wrong answer. Shards had at most 400 MB, so nothing here speaks of scale.

| Tried | Outcome |
|---|---|
| Both full copies destroyed under updates and deletions, timed by the archive's files: as a base arrived, once its manifest was there, as the old base and log went, and around a drop or a restore. 35 rounds, 15 of them with rows on disk | Every row was right |
| Believing the status. After a change of the setting, a kill, SIGTERM, wipe, power cut or rolling restart, as many servers were destroyed as `tolerates_now` allowed | Nothing was lost in 47 rounds, of which 40 destroyed two |
| The audit with archives: the scenarios with two losses, and those with full disks, little memory, moves and power cuts | No loss and no wrong row. One run ended early on a fault of the audit's own, which drew two holders from a shard that was changing them |
| Two of four servers destroyed, with too little memory on the others | By default rows go to disk and training goes on. With `--min-in-memory 1` the last holders passed their budget by a sixth and refused writes. Every row was right |
| A damaged base that no scrub has met, and then one or both full copies destroyed | With one, the shard heals. With both it is `lost`, and gives no row |

**What broke** was all about a full disk under an archive that no other server could take.

- **Dropping a table freed nothing** unless the log and the dropped rows came to 128 MiB, so writes stayed refused. A base is now due sooner when the archive's disk is low, as a flush is.
- **`embank tolerate ADDRESS 1` never ended,** though it was the way out. Only a shard with three healthy holders gave up its third, and a full one was kept because no other server could take it. That rule now holds only while third holders are wanted. It applies to three full copies too.
- **An import filled the archive's disk,** and so stopped other writes. An archive now pauses loads as other holders do, and a restore's check of room counts its disk.

We did not slow writes for an archive whose base is late. A rule that truly bounds the log would stall training for as long as a base takes, while the disk's reserve already stops the growth and one quiet spell ends it. The deployment guide lists that among the limits.

**The changed tests** are as strict as before. The one case that was deleted refused `--tolerate 2` alone, which now has a meaning.
