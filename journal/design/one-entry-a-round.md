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
