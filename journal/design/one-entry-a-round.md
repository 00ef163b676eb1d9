# A round is one log entry, however it travels

**The problem.** Each host had an equal share of a round, 32 MiB / hosts on each shard, because the entry had to fit in one frame of 64 MiB to the backup.
What a host could not fit followed as a plain push, and so some rows took two optimizer steps for one. The known case had 35 MiB in all, which the entry would have held.
Three guards had grown around this: a report after the fact, a refusal beforehand that could not know the size of compact or leased rows, and a check of `step_all_rows`.
Each missed some cases. Rounds that span several steps will be about four times as large.

**The rule.** A host sends as many pushes as it needs, and the primary bounds only their sum. A large entry goes to the backup in fragments. A round beyond the bound is refused for all hosts.
The shares, the excess and all three guards are gone.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| A large round in the log | One entry | Several entries make half a round part of the replicated state, which snapshots, catching up and failover would all have to handle |
| Where an entry is cut | In the replica, which acknowledges fragments | In the frames, which needs less code. But the simulator would not run it, and on a slow link the backup would be silent until the whole entry had come, and so be replaced by one with the same trouble |
| Which entries are cut | Those over 32 MiB | All over 1 MiB. The ids in fragments get no short names, so ordinary rounds would grow on the link |
| When hosts are refused | Once all have come, or one peeks | At once. A late host would open the round anew, wait in vain, and then deliver its gradients as a step of their own |
| What says that a part goes on | A flag in its tag | Empty rates, by which free-running parts used to be recognised |

## The bound

One step of two hosts with new, random ids, on one shard with two copies and a failure timeout of 1 s. These are single runs of a build with checks,
on four cores of a machine whose load was twice its cores, so they are pessimistic. A server is replaced when a replica has had no turn for 4 s.
A silent backup that answers pings is excused for 30 s, so that is the limit that matters, and not the failure timeout itself.

| Rows | Width and wire | Entry, MiB | The primary's work, s | Failover |
|--:|---|--:|--:|---|
| 60,000 | 1,024, `f32` | 234 | 0.7 | No |
| 880,000 | 64, `f32` | 222 | 1.1 | No |
| 2,000,000 | 64, `compact` | 75 | 2.4 | No |
| 4,000,000 | 64, `compact` | 150 | 6.6 | Yes |
| 4,150,000 | 1, `f32` | 51 | 2.7 | No |
| 4,150,000 | 1, `f32`, with a `min_count` | 128 | 7.0, in several turns | No |
| 9,500,000 | 1, `f32` | 117 | 6.1 | Yes |

Every run ended without an error, also through its failover.

**The wrong guess** was that bytes are the cost, and the first bound was 240 MiB alone. Rows are: that bound admits 10 million narrow ones, whose admission under a `min_count`
could outlast the 4 s before the round is even logged, on one primary after another. So a row counts as at least 60 bytes. More would be safer for the fourth line, but with 60
every step that fitted the old shares still fits.

## What else had to change

- **Refusals multiplied.** The pushes behind a refused one each find a gap, and each such refusal had the host send all of them again. That was tolerable with two pushes, and not with fifteen.
  A host now passes over the gaps of the pushes that were on their way when it began again.
- **A host's last part may be made after its first was refused.** It would have gone as a plain push when the host left the job. It is now refused along with the first.
- **Memory.** If all hosts push the same rows, a round needs little room for rows, but its entry is still large. What that has beyond one frame now counts against the spare memory of both holders.

## Tests

The simulator's mode `large-rounds` has pushes of a few rows, fragments of 256 bytes and a bound of a few kilobytes. It compares scripted jobs with a calm run, bit for bit.
`crates/replica/tests/rounds/large.rs`, `crates/cache/tests/cache/large_steps.rs` and `tests/jobs/test_large_rounds.py` have the single cases, at the real sizes too.

## The attack

A model that had not written it attacked the two limits that its builder had left open. Both were worse than a limit.

**A refusal was not replicated.** A host that missed it in a failover found its peers gone, and delivered its gradients as a step of their own. The simulator's oracle excused exactly that, and no longer does.
One log entry now closes the writers of all the round's hosts, and the reply that says that a writer is closed also says why. So every way of hearing of it is the same way: a repeated part, a plain push, a heartbeat.
Keeping the writers open but barred was rejected, since a barred writer that expires would have its pushes sent again under the next.

**A round within the bound could stop its shard for good.** Two hosts sent 4 million new rows of one float under a `min_count`, to two servers that shared one core with three busy loops. These are single runs of a build with checks.

| Server | The three steps, s | Failovers |
|---|---|--:|
| As built | The first timed out after 100 | 15, and going on |
| The limit for a hang doubles after each false alarm | 32, 96, 26 | 10 |
| And a replica's own work does not count against its disk | 37, 17, 15 | 2 |

The primary was replaced before the round could commit, and the hosts sent it to the next. No lower bound would cure that on every machine, so the limit for a hang now adapts (`placement/src/hang_limit.rs`).
The wrong guess was that this was the only timer. Failovers then came exactly 8 s apart, because a sync was timed from the start of the turn that had logged the round.
A sync now also gets its 8 s for each 64 MiB, which asks of a disk no more than the old largest entry did. That part comes from reading, and was not run on a slow disk.
The price is that a server which has hung once and recovered is found later if it hangs again within ten minutes.

**What held.** The primary was killed at five moments of an oversized step: all hosts raised with exact counts, and no row moved. A third copy that had been away took a round of 80 MB in fragments, and then served it after both others were killed.
Servers of 256 MiB to 1 GiB either applied rounds of 60 to 220 MiB once, or refused them to all hosts as full. They passed their budgets by up to 200 MiB meanwhile, which is within what small servers are allowed.

**What stays.** A drain's other unapplied steps on that shard are given up with an oversized one. They are counted in the error, and the job has lost updates anyway. [They are delivered now](../bugs/jobs/oversized-step-took-a-drain-along.md).
A learner that is silent for 8 s while it applies a large round is still given up, and tried again later. Large rounds were not run with rows on disk.

**The changed tests** are as strict as before, or their subject is gone. Nine of the ten new cases in `test_large_rounds.py` fail on 0.4, and the tenth is an older test of memory.
