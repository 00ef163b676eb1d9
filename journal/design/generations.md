# One generation fences a table's writers

[Late and competing writers](../../docs/internals/writers.md#a-load-raises-the-generation) has the rule.

## The problem

Two mechanisms kept old gradients off a loaded table. Both compared positions in each shard's own log, so a trainer needed a
date on every shard. One that was paused or cut off took the shard's next word as its date, and could write over a load. A job
could be shut out of a table that it had not trained, or by its own late loader.

## Options

A model tried every interleaving of two loaders on two shards, with a lone worker or a job of two hosts.

| Design | States | Finding |
|---|--:|---|
| **One number: draw, announce, enforce** | 4,176 and 84,726 | None |
| The shard's next word dates the update, as before | 12,409 | A load is overwritten; a trainer passes on only some shards |
| A number for each shard | 8,226 | The same |
| The number is taken when the table is opened | 3,412 | Refuses a worker that opened before a load and trains after it |
| Announcing and enforcing in one pass | 1,768 | A loader's crash refuses newcomers |
| Hosts do not agree | 47,038 | Refuses a job whose last host came after the load |
| Hosts always adopt the highest number | 95,674 | One host's `reopen()` lets the others' old gradients in |

## Where the code differs from the model

- **Settled numbers need not be equal.** The model closes a round only on equal numbers, but has no evaluator, whose load
  only announces. After one, a host that starts anew has a higher number than its peers, and both are valid. The first draft
  lowered everyone to the lowest settled number. That would shut out a loader because of an idle peer. Now proposals rise
  to the highest, and each settled number is checked by itself.
- **A host says when it is idle on a table.** At first it just proposed the number that it had heard. If that was the job's, nothing
  told it that the job trained the table, and after a load it took the new number. Tests with PyTorch ranks found that.
- **Whoever takes part in a load reads one row afterwards.** Otherwise its next update, if the servers stalled for a second, went by
  the number from before the client's own reset, and was refused. Making that update wait for an answer would let a cut-off worker past a later load.
- **Generations restart with a history.** An accepted loss can empty shard 0, which would then hand out numbers that the
  other shards refuse for ever. No writer survives a change of history, so nothing is left to fence.
- **The number is a counter, and not shard 0's log position.** A position would be unique for free, but 800 tables that are
  loaded one by one would have 800 numbers in every request. Counters stay equal. A draw is a compare-and-set.
- **Nothing is logged behind an unapplied fence.** That costs one commit's wait for each stage. Before, pushes slipped in, and a
  second entry waited for them.
- **A repeated fence uses up no turn at the log.** In the simulator's seed 777237 of loads, none finished for two minutes beside 40
  busy workers. The first guess was a full queue, and making room for fences changed nothing. A trace showed that operators got
  a turn every 1.6 s, and spent each on a stale copy of a call that had timed out. Their turn now lasts until one is logged.

## Moments

A count of updates does not name a state, since two runs from one checkpoint reach equal counts. A branch number that begins at
the first write after a restore would need all shards to agree on that write. A sum of random parts needs no agreement, and
survives a change in the number of shards.

Replicas of an older folder replay different amounts of their log, and must still end up equal. So old entries add nothing random,
and a term that is linear in the counts of updates and deletions tells old states apart.

## Resetting the optimizer's state

Walking all rows in one entry is simplest. It was not built: a shard of 250 million rows would stand still far beyond the failure
timeout of 1 s, and a running checkpoint would have to copy them all. Rows already name the entry that last changed them, so the
reset stores one position, and each use of a row's state compares with it. The cost is that a solo cache gets such a row again
when it checks its copy, until the row next changes.

One guess was wrong: that it is enough to put every row into the next incremental checkpoint. A restore keeps the higher version of
a row, and a reset raises none, so a test got the old state back. Such a checkpoint now builds on no earlier file.

## Payload and attempt

Six fields of a block of gradients could change between retries, and all reached the log. They are now gone or in `Attempt`,
which is never logged. No replay had read them. A second struct for decoding old logs would have repeated twelve fields, so
`Retired` stands in for each old one, and skips whatever is stored there.
