# Moving a table in and out

## The problem

An import was one process, with no optimizer state. It cut the rows into chunks of 16 MiB, and sent each chunk's share to every shard in turn. So its calls grew with rows times shards,
and each call is a commit on two disks. State could not leave the cluster at all, except in a checkpoint's own format.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| Who sends | Any processes that have the ticket, into the same hidden tables. Receipts prove that every row came once | Servers reading the files: anybody's parts are not sorted by our hash, so each server would read all of them, or forward rows to others |
| Batching | One block for each shard, which waits across calls until it is full: 128 MiB for all shards, but at least 64 KiB each | Background threads. The thread that fills a block sends it, so errors and Ctrl-C need no second path |
| Adam's `step` | A table of the bias corrections that real steps give, so a round trip keeps the bits | The closed formula, which differs in the last bits |
| The way out | By id, for ranks that own ranges of rows; and by shard into files, for hashed ids | Adding state to serving's exports, whose readers have no use for it |
| A folder of parts with no index | Refused if the numbers in its names have a gap, or if it is an export that died | Taking whatever is there, which would lose rows in silence |

`eps` and `weight_decay` change like `staleness`: the table keeps its id, its revision rises, and other workers get `StalenessChanged`. A script that merely forgot the decay would
then stop production, where it used to get an error. So the change waits for a synchronous job that holds the table, fails if that lives on, and logs a warning.

## Figures

@@
