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

A gradient that is carried past its table's step was usually protected, and is now reported. That includes one that waits in `.grad` while
`Table.update`, or another optimizer, steps the same table. A copy in an ordinary tensor that is carried past a step is neither protected nor reported.
A trainer that polls with `lookup` and takes no step delays expiry by up to a `ttl`. Speed was not measured.

## Eviction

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
That is the usual race between an update and an eviction, with a longer window.

## Tests

`crates/cache/tests/cache/expiry.rs` has the rule in simulated time, and `tests/pytorch/test_expiry_before_a_step.py` the way of a date through
PyTorch. The simulator's oracle now takes an update as made at its lookup, and catches the planted bug `watermark-skips-lookups`.
Eviction is in `crates/shard/tests/shard/retention.rs` and `crates/replica/tests/rounds/watermarks.rs`.
