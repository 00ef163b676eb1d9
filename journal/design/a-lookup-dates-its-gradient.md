# A lookup dates its gradient

[Keeping a table bounded](../../docs/guide/retention.md#expiry) has the rule, and [watermarks](watermarks.md) the design that it builds on.

## The problem

A gradient got its date in the backward pass, and expiry waited for as long as the gradient could still reach a step. To know that, the
PyTorch layer followed the life of every tensor through weak references, and told the cache of dates that were set aside, put back or dropped.
Twelve entries in `bugs/retention/` each added a case. Four known issues were left, two of them silent losses. A fifth loss had no entry: with
`ttl=6` and a pause of 4.5 s between the forward and the backward pass, a row started anew and nobody was told.

## The rule

A table's lookups hold its expiry back until its next step, each for one `ttl` at most. A lookup returns its time. A gradient has the oldest time
of its operands, and the step hands that to the cache, which reports the update if a removal has passed it. Nothing has to know whether a gradient is alive.

## Choices

- **A date is a reading of the machine's monotonic clock,** and not a number that one cache has issued. A gradient can outlive its cache, as when
  a job is declared between the forward pass and the step. A foreign number would count as the oldest, and each such step would have been reported.
- **The date lives in the native pack of ids,** and not in the Python gradient. Every gradient names its rows by a pack, and packs are merged
  wherever gradients are combined. So the rules of the tensor subclass need no line about dates, and a step has no Python work for them.
  Each table used to make a native call in every backward pass, which is gone.
- **A lookup is dated when it returns.** At its start a new cache has heard nothing from the shard, and would date its first gradient at the start of the log.
- **A carried gradient only warns, and holds nothing back.** A loop that pushes a running mean has the first lookup's date for ever. In the watermark
  that would stop expiry for good, and as `UpdatesLost` it would end the job.
- **A hold slides.** With only the first lookup's time, a hold would have to end after a `ttl`, and leave later lookups unprotected. It goes by
  the first lookup or by a `ttl` ago, whichever is later, until even the latest is a `ttl` old.
- **An array carries no date.** Giving it the first lookup's raised a false `UpdatesLost` for a worker that looked rows up, was cut off, looked up again and
  updated. Giving it the latest would hide a loss. So it has the latest if its ids are exactly that lookup's, and otherwise the first.
- **A step's tables keep separate dates.** The oldest of them for all is simpler, but a shard may have cut at a later table's watermark, and
  that table's update would then be reported though it was waited for. For the same reason a lane never thins out the positions that a hold goes by.
- **A reader's lookup holds nothing.** It would need an open writer, which a read-only token cannot have. So a host's first step on a table is waited for
  only from its backward pass or `update` on, and reported before that.

## What it costs

[A later fix](../bugs/retention/carried-gradient-was-not-waited-for.md) protects carried gradients again.

A gradient that is carried past its table's step was usually protected, and is now reported. That includes one that waits in `.grad` while
`Table.update`, or another optimizer, steps the same table. A copy in an ordinary tensor that is carried past a step is neither protected nor reported.
A trainer that polls with `lookup` and takes no step delays expiry by up to a `ttl`. Speed was not measured.

## Eviction

[A later design](eviction-counts-training.md) has replaced the breaks, the guard and the shard's view of pauses that are described here.

A job with fixed leases paused for 30 s, and `max_rows` then evicted rows that every eighth step trains. Eviction divides a row's idle time by the steps that
a host may hold, and the pause had counted as idle time. An earlier guard helped only rows with 64 occurrences.

- **Breaks count for next to nothing.** A table with a limit keeps a second clock, in which each break and the tick before it count as 100 ms. With nothing at all,
  time would stand still for a job whose every step takes some seconds, and its popular rows would never go. A break shows only once a whole tick of a second has
  had no training, so a shorter stall still counts in full.
- **Ranking rows by their idle time at the cut was the plan, and was not built.** By reasoning it fails this very case. Where a table turns over within one lease,
  the rows that were seen once are all newer than the cut, and only the leased ones are older, so those would go first.
- **The guard for popular rows stays.** It covers one host's pause while another writer trains on, which is no break of the table.
- **A paused host is told.** An eviction logs the latest change among its victims, if that is beyond the watermark of a host that has made no call for two seconds.
  This cut is apart from expiry's, whose `ttl` decides between a warning and an error. Logging one for every eviction would warn every job with long leases.

An eviction that stays before a paused host's watermark can still take an old row for which that host holds an update, and nobody is told.
That is the usual race between an update and an eviction, with a longer window. [The attack](#the-attack) ended this, and changed what is logged.

## Tests

`crates/cache/tests/cache/expiry.rs` has the rule in simulated time, and `tests/pytorch/test_expiry_before_a_step.py` the way of a date through
PyTorch. The simulator's oracle now takes an update as made at its lookup, and catches the planted bug `watermark-skips-lookups`.
Eviction is in `crates/shard/tests/shard/retention.rs` and `crates/replica/tests/rounds/watermarks.rs`.

## The attack

A model that had not written it ran the two limits above, and aimed at the ways in which a date could get lost.

**Eviction under a paused host was silent, and is now reported.** A host looked up an old row, or held an update for it, and paused for five seconds while
another trained on. The row came back with one update of two, and nobody was told. The cut was the latest change among the victims, but a host can hold an update for a row of any age.
An eviction now logs its own position whenever some host is paused.

- That alone would warn every job with long leases, as soon as an idle client had once trained the table. So each host heeds only the cuts that it first
  hears of in a pause of its own, or just after one.
- A pause was judged by the watermark too, which an idle host's heartbeat moves. Only calls count now. A new primary takes every host for paused until it has seen
  its count of calls rise. The first version took a host's first report for a call, and a failover then hid the eviction.
- Logging every eviction would need no notion of a pause on the shard. But a trainer whose steps take two seconds would then be warned of each eviction that its own last step had caused.
- A host whose writes the limit stalls for two seconds counts as paused, and is warned.
- What stays untold is an eviction in a pause's first two seconds, or under a host that the primary does not know: one that has never trained the table, or whose writer an
  earlier primary has closed after two minutes of silence.

**A compiled forward pass lost its date at a step.** Its backward pass looked for the pack of ids among the module's recent calls, which a step clears. So of two forward passes, the
one that was stepped second counted as fresh, and its row's expiry went unreported. The date now travels through the graph, beside the ids.
The operator has a new name, since the compiler's cache on disk went on calling it with the old signature.

**A stall of under two seconds does count as idle time,** and is listed as a known issue. In a table that turned over in 0.3 s, a stall of 0.3 to 1.8 s cost rows that had occurred twice their place, and one
of 4 s did not. Rows with ten occurrences or more stayed. Ticks of 100 ms would shrink the limit, but were not built: every step of most real jobs would then be a break, and with only 64 breaks
remembered, their rows' idle times would be off by about a fifth.

**What held,** on real processes: a native update after several lookups, whether or not its ids were the last lookup's; a `ttl` that was set in mid-step, with a job and without; two trainers
behind one agent; twelve compiled lookups in one step; and eviction after a restore. A client's first step lost its row and was told, as the guide says. Under torchft a
committed step was reported. By reading, a host falls back to reads only in a step that will not count.

**The changed tests** are as strict as the old ones, except where a gradient is carried past a step, which the rule gives up. The simulator's oracle excuses more reports, which the rule
needs, and demands protection from an earlier moment. No promise among the guarantees has changed.
