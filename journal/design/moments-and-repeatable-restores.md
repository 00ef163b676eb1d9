# Moments, and a restore that every rank may call

## The problem

Two faults had one cause: nothing named the state that a table was in.

- A state dict described a large table by its counts and a hash of 36 sampled rows. Expiry changed both, so a restored table could be refused.
- Lightning's `load_from_checkpoint` runs on every rank. Each rank restored the tables, which replaced them and shut out the ranks before it.

## What a moment holds

The shards keep a number that every write moves by a random amount, and a checkpoint stores their sum. That answers "are these the same rows?".
`resume(tables="keep going")` also asks "did these rows get here from that save by training alone?", which a random number cannot answer.

| Option | Outcome |
|---|---|
| A birth id and a count of updates | Restore an older save, train past the newer one's count, and it passes for a successor |
| A chain of all ancestors | Unbounded, and callers only ask about their latest save |
| **A branch, and the one save that it began from** | Chosen. A branch is a hash of the cluster, history, table id and count of overwrites, so it costs no state. Beyond one restore the answer is a cautious "no" |

We first meant to keep a restored table's origin in the catalog. About 28 bytes for each of 4,096 tables and their hidden twins would have added some 230 KB to a map
that is already sized to etcd's limit. It is on the shards instead.

An import's moment is the sum of its rows' checksums, which it computes anyway. So converting the same weights twice gives the same moment. A checkpoint from before
moments gets a hash of its cluster, time and log positions. Its counts would not do: two runs on the same data have equal counts and other rows.

## Why every restore loads

"Skip it if the table is at that moment" was the plan. It was built, with a mend for each of four faults.

1. Expiry and eviction leave the moment alone. Whoever restores to undo a mistaken `max_rows` would have got nothing back. So the counts and settings must match too,
   and a table with a `ttl` or `min_count` is always loaded, since its ages have moved.
2. A survivor of a crashed job may hold gradients that no shard has seen. The replaced table used to refuse them. So the short cut takes a new generation, and then compares again.
3. A restore of a whole cluster promises a new history. It never takes the short cut.
4. A program may go on after a restore by opening its table again. That gives a kept table no new generation, and an existing test lost 30,003 updates that way. Letting any opening
   take a new one would let survivors back in. So `Client.restore` skips only a repeat of a restore. A roll-back, which reopens on all ranks, skips any table that is as saved.

Trying to break that on real processes found two more. A repeated restore served a cache's updates from before it, and refused later ones. And a generation does not fence a
survivor that has yet to make its first update, so after a skipped roll-back two attempts trained one table with no error. The short cut only saved time, so it was deleted:
every restore loads, and gives a new table. For the same reason a job that has called `resume` follows nobody's restore.

Ranks that restore at the same instant all find the table changed, and each new restore drops the hidden tables of the one before. Letting all fill one hidden table would
have made each one's clean-up a danger to the others. So those that were displaced wait for the last, whose hidden name shows its checkpoint, and succeed if it does.

A client that has restored the same checkpoint and has not trained since moves to the new table by itself. It holds nothing that could be lost.

## Two loaders of the same rows

The plan had shard 0 give the same generation to a second caller with the same hash. But a slow second loader could then write after the first had begun to train,
under a number that is still valid. Closing the load with a further generation would mend that, at the cost of a second fence for every load.

Instead every load draws its own number, and one that is overtaken writes no more. It waits until the rows equal its own, and then counts as done. If the table is trained first,
or the timeout passes, it raises `Conflict`. The timer can only cause an error. Six loaders at once all succeed in `tests/client/test_generations.py`.

## What failed

`reset_state` touches no row and raises no version, and a restore keeps whichever copy of a row has the highest version. So after a checkpoint, a reset and an incremental
checkpoint, a restore picked the old or the new optimizer state at random. In 14 of 16 runs, between 8 and 42 of 50 rows trained wrongly afterwards, with no error.

Marking the snapshot as whole would also have expired every serving cursor, although no weight changes. So the checkpoint itself starts a shard afresh if a table was reset since its base.

## Built later

[A roll-back in place](roll-back-in-place.md) needs no memory for a second copy. It gives up that a failed restore changes nothing.
