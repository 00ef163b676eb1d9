# Only what has happened ages a row

[Keeping a table bounded](../../docs/guide/retention.md) has the rules.

## The problem

The clocks of retention were sound, but some of their inputs were guesses. Each lost rows, or kept them for ever.

| The guess | What it did |
|---|---|
| A step that has begun is training | [Void steps emptied a table](../bugs/retention/void-steps-age-rows.md), and so did [refused ones](../bugs/retention/refused-steps-age-rows.md) |
| Seconds before a restore are worth so many rows | [A pause got recurring rows evicted](../bugs/retention/pause-before-a-restore-evicts-rows.md) |
| A fork has been trained for as long as its source | [It lost rows before its first step](../bugs/retention/fork-inherits-ages.md) |
| A host that a new primary has not heard has only just fallen silent | [Rows outlived their `ttl`](../bugs/retention/failovers-restart-the-waits-of-expiry.md) |

## The rule

Only what has happened ages a row. Every wait is dated in the log, and no clock is converted into another.

## Rows from before the count of training began

| Option | Result |
|---|---|
| All are equally idle, and their age only breaks ties | This was the plan, and fails on paper. A first limit would rank rows by their occurrences alone, and evict a rare row in use before a popular one that is long dead. An existing test forbids just that: 1,000 old rows with 8 occurrences must go before 1,000 new ones with 4 |
| Every table counts its training always | It is exact, and was not built. Each round would pay for tables that have no limit, and a shard's header would grow by a megabyte at 800 tables |
| **A checkpoint keeps the counts, by the ages of the rows** | It was left out at first, which was a wrong guess: with the next option alone, [a restore evicted 2,612 of 3,000 new rows](../bugs/retention/restore-favoured-dead-rows.md) and none of 4,000 dead ones |
| **Each other such row that changed later counts as one trained row** | That is a lower bound which needs no state, since the sweep's sample gives it. Seconds only put rows in order. The test above passes, and a pause of 30 s leaves exactly the same rows as none |

An [earlier entry](eviction-counts-training.md) turned a row's rank down, because it cannot exceed one turnover. Here the count of training is added to it, so a popular row still goes in the end. After a first limit that can take many turnovers, which is a known issue.

## Waits through a failover

A silence goes into the log, since a silent host cannot tell of it. A standstill does not, since a hung host still reports: it names a position of the log that it has heard since it last moved.
Its own clock would not do, because that runs through an outage.

## What stays

A checkpoint that begins in the moments after a failover does not know the watermarks of hosts that have yet to be heard. It sets its table's time back by up to a `ttl`, so the restored rows stay that much longer. That errs on the side of keeping rows.

An update can cross an eviction untold. A bounded table has to remove some row, and any row may be in a step that is under way, so only making lookups pin rows would end that. These were weighed again and not built.

- **Announce the victims' sweep, and spare those that hosts then read.** Every cached copy would be checked twice for each eviction, and eviction would wait for the longest lease while writes stall.
- **Tell a host when its push has made an evicted id anew.** The primary would keep a set of victims through failovers. Nearly every bounded job would be warned, with nothing to do about it.
