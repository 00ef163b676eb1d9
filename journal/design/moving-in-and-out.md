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

`python benchmarks moving --rows 4000000 --servers 4` has 480 shards. These are single runs on four cores of a busy machine, which ranks and servers share, with files in memory.

| Build | Ranks | Import |
|---|--:|--:|
| `ab2880d4`, without state | 1 | 24 s |
| This one, with assertions and state, on a very busy machine | 1 | 12 s |
| The same | 4 | 13 s |
| The same, on a calmer machine | 1 | 4.8 s |

They cannot show how ranks scale. In a profile the servers took about 3 µs a row for both copies, and the rank's loop over its rows 0.2 µs. So more ranks help only where a rank's link or core is the limit.

With each rank's link capped at 250 Mbit/s, 2 million rows came in in 20.2 s from one rank and 6.1 s from four, and went out by id in 20.5 s and 5.3 s. The full 20 million rows have not been run.
