# Replication with two copies

[docs/internals/replication.md](../../docs/internals/replication.md) describes the protocol. This is why it is that one, and what went wrong on the way.

## The problem

An acknowledged gradient must survive any one machine, and must never be applied twice. Every further copy costs the whole table in
memory again, and one more trip of every gradient over the link that is the bottleneck. And a shard is tens of gigabytes,
so whatever waits for a copy of it waits for minutes.

## The family (only reasoned about)

| | Copies of the rows | Trips of a gradient between servers | Why not |
|---|--:|--:|---|
| Raft for each shard | 3 | 2 | Half as much memory again, and twice the replication traffic |
| Raft, with a third member that has only the log | 2 | 2 | The traffic. Its one real gain is that failover needs no etcd |
| Chain replication | 2 | 1 | With two links it is the same as ours, but the feed and the writers' table would be served from different ends |
| Kafka's rule, which lets the in-sync set shrink to one | 2 | 1 | It acknowledges on one copy exactly when a machine has just failed |
| **Primary and backup, with the pair chosen by compare-and-swap** | 2 | 1 | Chosen. Failover needs a coordinator, and writes need a spare machine |

Three choices within it removed most of the code that such protocols usually need.

- **An epoch names incarnations, not servers.** The usual rule is to persist a new epoch before answering. But a disk that was rolled
  back has forgotten that too. If no restarted process is in any epoch, there is nothing to persist, and an honest restart, a wiped disk and an old one are a single case.
- **Two map changes, form and activate, instead of one.** With one, the map would name a backup that may not have the log yet, and everyone
  would have to stay cautious about swaps of unknown outcome. With two, the active pair always has everything. It costs one more swap for each change.
- **The wait for the old lease comes before the epoch's first entry,** not before serving. So finding that entry in a log proves that the wait was
  done. Had the wait come later, a third server promoted in a hurry would not know of a lease that its predecessor had granted.

## The parts of reconfiguration, each against doing without it

The losing variants and the program that measured them are in acb97ba (`cargo run -p embank-sim --example alternatives`).
These are simulated seconds on tiny shards, with no limit on bandwidth, so only the comparison means anything. Medians of 11 seeds.

| Part | Measured | With | Without |
|---|---|--:|--:|
| A planned move goes by a learner, instead of replacing the backup at once | Stall when the primary dies 30 s into the move | 0.93 s | 1.91 s |
| A keeper that returns catches up on the log and takes its place back | Rolling restart of 4 servers | 8.9 s | 221 s |
| A primary that steps down releases its lease | Longest stall in a rolling restart | 0.074 s | 0.82 s |
| Requests are held during a change, instead of refused | The same | 0.074 s | 0.089 s |

The first plan had no learners: a move was a replacement with a live keeper. That is less code, but if the primary dies the keeper must first take all the
log since the move began, which is the extra second above and would be minutes on a real shard. Learners also gave the second row for one more function.
Holding requests gains less than I expected, because the workers' first retries come within milliseconds. It stays because the same queue is needed under overload.

### On real processes

The simulator charges nothing for computing, and that hid a fault. I ran `embank bench --cluster` (`standin`, 5 M rows filled, 2 workers, 20 ms steps) against 3 servers
with 3 shards of 0.5 GB on a RAM disk, in a development build, on a machine that others kept overloaded. One run each, so the times are rough.

| | Until every shard is whole | Longest wait of a step | p99 |
|---|--:|--:|--:|
| No fault | | 58 ms | 23 ms |
| Drain one server | 9.3 s | 186 ms | 87 ms |
| Kill one server | 8.7 s | 937 ms | 188 ms |
| Restart all three in turn, at first | 40.5 s | 1,028 ms | 681 ms |
| The same, after the fix below (the machine was less loaded, too) | 12.1 s | 64 ms | 23 ms |

No keeper ever got its place back. Busy loading its rows, it did not answer for 1.25 s, and was dropped like a backup that is cut off. That haste makes sense
only for a backup, which workers wait for. A learner now has 8 s, and while a keeper is catching up, the copy that would make it needless is paused.

## Who leads the coordinators

Two coordinators that disagree about one server would bury and revive it in turn. An etcd election would stop that, but it elects whoever can reach etcd, which
may be the one that reaches no server, and it could not run in the simulator or with the map in a file. So the map names a leader, and a standby takes over
when most *servers* say that the leader does not answer. Only reasoned about: no leader, with a rule that only the coordinator that declared a death may take it back. That leaves a server dead for as long as that coordinator is.

## What the checks found

The simulator has found no fault in the rules of eligibility or commit as first written. Nearly all that it found was a cluster that stayed safe and did not recover.
Seeds are those of the simulator at the time.

| Found by | What happened | The fix, and the test that keeps it |
|---|---|---|
| Audit, real processes | All servers were killed, and one came back with a disk from before the active epoch. The shard stayed down, though the other disk was sound | I had required *both* logs to reach the active epoch. But a disk that is plainly old tells no less about its partner than one that is slightly old. `a_power_cut_of_everything_is_survived_even_with_one_disk_from_an_earlier_epoch` |
| Audit | Shards moved in circles, every 10 s | A learner of an *idle* shard never saved an entry, so it seemed stalled. The simulator's workers never rested; now they do in 3 runs of 10. `an_idle_shard_moves` |
| Seed 114, and most of 28 in the first 4,000 | The new backup and the keeper were on one machine, the primary was lost, and the two were never paired | A pair that serves nobody may share a machine. `a_log_and_its_keeper_on_one_machine_recover_the_shard_but_do_not_serve_it` |
| Seed 10722, 6 in 30,000 | **Caused by that fix:** the last block of the copy arrived just then, so such a pair did serve, with both copies on one machine | The primary itself checks the machines. `two_copies_on_one_machine_serve_nobody` |
| Seeds 630, 1424, 3868 | A backup replayed its log more slowly than it grew, for ever. Commits went on, since they wait only for the sync | I had given the brake to learners alone, and judged by what they had saved. It now goes by what any follower has applied (`lag.rs`). `a_follower_that_is_slower_than_the_load_catches_up_because_writes_wait` |
| That scenario | Even braked, it did not catch up within a minute | A busy disk serves one read for each sync, so reading one message's worth at a time set the pace. Reads are now a quarter of the memory for the log, and 8 blocks of rows move at once |
| Scenario | After a partition of the coordinator healed, the servers whose reports came last were declared dead | The suspicion of mass silence now outlasts it by half a timeout. `a_coordinator_that_is_paused_or_hears_nobody_moves_nothing` |
| Scenario | A rolling restart stalled for 1 s: a drained server, just switched off, was picked as backup because it still had the data | Being drained outweighs having data |
| Scenario | A primary that could reach no peer took over 3 s to replace | It takes two rounds, since the first blames the backup. Each is now 1.25 s instead of 1.5 s |
| Seed 13448 | A server that had been asked to stop waited 10 s for a shard that an earlier run of it had led | Only a running member is waited for |
| Test of the disk's size | The log grew with the feed's ring, which is in no segment, and a new segment waited for the last one's pacing | `the_disk_does_not_grow_with_the_length_of_training` |
| Benchmark, 500 workers on 2 servers | Congestion collapse: 3.0 M of 3.5 M requests were retries. The queue (0e9e307) refused whoever came last, and timed out the rest | Writers take turns, a retry replaces its original, and nothing times out while the shard gets on (`queue.rs`). Workers got a slow start |
| Audit | One full disk stopped the job, with three servers that had room | Its shards move after 2 s, unless the others are full too. `a_disk_that_stays_full_is_relieved_unless_all_are_full` |
| Audit | A drained server that paused was forgotten, and came back in service | The map remembers its incarnation |
| Benchmark, 120 servers | A lost machine's four new backups all went to two machines. After a hiccup, nearly every shard was handed over to move two primaries | Ties go to the least loaded machine. A move prefers the shard whose primary has too many, and chains of handovers go one at a time. `a_lost_machine_burdens_many_and_its_return_disturbs_few` |
| Seed 50957 | With 40 workers and a slow disk, writers expired while their pushes waited in the queue. They opened new ones, which go first, and no push ever got through | A writer with a write in the queue is not silent. `writers_that_wait_their_turn_for_long_are_not_taken_for_silent` |
| Reading the code | If the only remaining segment was damaged, `accept-loss` found no copy to accept and refused | It can start a shard from nothing. `a_loss_can_be_accepted_whatever_is_left_of_the_only_copy` |
| Reading the code | With `--durability memory`: both holders crash, start, stop cleanly and start again. The clean stop hid the crash, and the shard served | A stop counts as clean only if no shard depends on a run that crashed (6c5a6e7). The simulator had missed it, since it crashes only one holder at a time under that setting |

The simulator itself was wrong three times. Each lost message reset a connection, which resent all, until memory ran out. Healing left a disk failure armed.
And its operator could accept a loss while the server with the best copy was restarting, which does lose data.

## Can the simulator see?

Besides the planted bugs, I broke the code by hand in 13 ways and ran 1,500 seeds on each (at 4f2c827).

| Broken | Seeds that failed |
|---|--:|
| A keeper deletes its data at once | 332 |
| A primary serves before its own first entry is applied | 259 |
| An epoch commits before it is active | 25 |
| What was read ahead from the disk is used after the log was cut | 14 |
| A follower obeys a late probe | 13 |
| The worse of two restarted holders may lead | 9 |
| The backup acknowledges before its sync | 7 |
| The primary does not wait for its own sync | 3 |
| The log that a keeper needs is trimmed | 1 |
| The lease is trusted 10% too long; a confirmation may be one read early; a sync from before a cut counts after it; a map from before the process is obeyed | 0 each |

The last four need coincidences too narrow for that many seeds, so each has a direct test, which fails when it is broken in that way. The planted
`no-lease-wait` also passed 2,000 seeds at first: a dead primary's lease has always run out before its death is noticed. It matters only if the primary is alive,
and is cut off from the coordinators *and so is one of its workers*. That is now one of the attacks.

## Left as it is

- A second failure during a rebuild stalls the shard until the next backup has all the log since the first. Starting it at the tip would resume writes at once, but would give up promise 1 for a keeper that is only paused.
- If one holder is gone for good and the other restarts before the repair, the shard waits for `accept-loss`. The audit asked whether the last commit that the coordinator heard of could vouch instead. It cannot: a disk that is old by a tenth of a second would pass, and lose acknowledged updates in silence.
- A hiccup of over a second costs a failover. On 16 servers running flat out on virtual machines that happened in two runs of three. `--failure-timeout` trades it against the stall after a real crash.
- Placement counts copies, not bytes. Shards are equal by hashing, but servers of different sizes get equal shares.

## Figures of the checks

At a745ba7, `make sim SIM='--seeds 100000'` had no failure. Those seeds hold 2.7 million faults, 1.8 million changes of pair, 148,318 disks that lost data, and 130 million checked reads.
With three servers, four epochs, two restarts, one old disk and one stale report, none of the model's 57.6 million states lost a commit or served a stale read. Nor did any of 8.9 million with three epochs and any planned switch.

A crash stalled training for 0.08 to 0.16 s on a server of 41 MiB, and for 0.18 to 0.41 s at 6.8 GiB, because Linux frees a process's memory before it closes its sockets. A server that is found by its silence costs about 1.1 s.
