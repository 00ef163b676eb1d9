# Writes were refused though rows could have left memory

## A large push or round

One server with `--memory 256MiB` took pushes of 120,000 new Adam rows on the `int8` wire. It refused the third as `Full`, with 206 MB of rows and none on disk.
A round of four hosts with 25,000 rows each fared the same. A write could count on at most 64 MiB of rows that leave after it, and none left before it, since the margin had not been reached. So a retry never helped.

| Option | Why, or why not |
|---|---|
| Lift the 64 MiB | The entry would pass `--memory` by its whole size, on both holders and in each replay |
| Smaller pushes | A round is the sum of many hosts' parts, and its bits must not depend on a server's memory |
| The primary has both holders make room before it logs | It takes a new message, and a replay would still pass the budget |
| **Each replica makes room before it applies** | Chosen. It needs no message, and covers backups, copies and replays |

One write may now take half of its replica's share. Smaller writes together are bounded as before. The share is fixed when the entry is measured, because memory that a replica frees is at once shared among all.

## A restore in a failover

The audit's seed 7303, with `--memory-mib 16 --large-rows 262144`, killed a server during a restore. The restore failed with `Full`, though no server had logged that its budget was spent.
The likely cause is that a new copy's share counts only free memory, and its neighbours take a moment to give way. Trainers wait ten seconds for room, but a load did not wait at all.
It now waits five seconds, as for a busy shard. A tiered server on a disk of 2.4 times its rows was likewise full three times in six passes over its rows, and no push waited for over 0.21 s.

## Nobody was told of a row that could not be read

With no other copy, the status showed `copying: 99%, about 1 s left`, which invites the restart that loses the shard. That restart logged no error.
Both now say what is wrong. The runbook's remedy failed too, since a restore in place waits for the same row: the table has to be dropped first.
