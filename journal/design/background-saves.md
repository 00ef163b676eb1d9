# Saves in the background

## The problem

A save stopped all ranks until every row was written and read back, wrote all of the cluster's tables, and kept its dense state in one local file.
It also asked each shard in turn for each table's generation.

## The design

**The cut knows no file.** A snapshot of changes needs the last manifest, and reading that from S3 under its lock takes longer than a step. So shards first hold all rows, and narrow the
snapshot once the manifest is read. It takes one call to each server, under the primaries' leases, and the same call brings all moments and generations.

**A lost snapshot may be taken again if the tables' moments have not moved.** That one rule covers a failover, an overrun and a job that happens to be idle. A save that waits holds no snapshot in
advance, since its job stands still. It is otherwise the same code.

**Saves need no lock.** A dense save every few seconds must not wait for an upload of minutes, and S3 has no `flock`. A save takes its number by creating a file, and `_save_folder.py` has the rules for pruning.
A folder's `flock` only makes saves take turns.

**Each server lets four shards write at a time.** Every shard rested by itself, and a small one was done before its first rest.

## What failed

- **Keeping the job through a drained save.** Closing and declaring it again costs about a step, so we had hosts forget their copies and announced batches instead. With prefetch a resumed job then
  gave the same bits. Without it, the second table's first lookup was rounded differently on the `compact` wire. We did not trace why, and declare the job anew as before.
- **Taking a file's first rows before creating it,** to choose the size of its parts. A small snapshot was then over before its upload began, which the tests of faults amid a snapshot rely on. The size now comes with `Begun`.
- A test that `save` refuses `s3://` began to ask the cloud's metadata service for credentials once it no longer refused. All tests now have dummy keys and a loopback endpoint by default.

## Figures

`python benchmarks saves`: 480 shards on 4 servers, a model that sleeps 43 ms, batches of 512 with 26 ids, over loopback. A stall is the call, plus what the next three steps take beyond calm ones.
On one quiet machine of 32 cores, with 4 hosts and the saves on the servers' own disk:

| Table | Runs | Step | Stall without a drain | With one | Speed during the upload | Upload |
|---|--:|--:|--:|--:|--:|--:|
| The mark | | | under 2 steps | under 10 | 0.95 | |
| 2 million rows | 3 | 92 to 100 ms | 1.6 to 2.9, median 2.4 of six | 6.9 to 7.7 | 0.94 to 1.05, median 0.98 | 11 to 14 s |
| The same with the longest leases | 1 | 77 ms | 3.2 | 9.6 | 0.96, 1.01 | 12 s |
| 40 million rows | 1 | 98 ms | 11.7 | 10.3 | 0.89 for all rows, 0.96 for changes | 50 s, 18 s |

That missed the mark without a drain, and all three at 40 million rows. [Later figures](#pacing-from-the-cut-on) are below. The call itself took 0.20 to 0.26 s without a drain at either size, and 0.41 to 0.54 s with one. So the larger table's stall lies in the steps
after the call. Our guess is that shards which start before the next round has closed do not yet know of any training, and so neither wait nor rest. That run's machine also waited 180 s for its processors.
Every run's last save had the rows of its cut, in the 200,000 rows that were compared.

The designs were compared in single runs of a development build with 2 hosts and 2 million rows, **on a busy machine,** where a step took 80 to 146 ms.

| | Stall without a drain | With one | Speed during the upload | Upload |
|---|--:|--:|--:|--:|
| All shards at once | 4.5 steps | 8.2 | 0.75, 0.81 | 2 s |
| Four at a time | 4.0, 4.8 | 8.2, 8.2 | 0.64 to 1.07 | 2 to 3 s |
| A rest after each turn, and starts 2 ms apart | 3.9, 2.4 | 7.2, 9.2 | 0.85 to 1.13 | 5 to 7 s |

In a call of 140 ms without a drain, the last round took 63 ms to close, the cut 32 ms, and the collectives 17 ms. The wait for the round is a bubble in the pipeline. To be rid of it, the cut would have to travel in the
round itself, as a flag on the last part.

## Pacing from the cut on

A server learnt that it was being trained only by looking at one shard twice. So the shards that began before the next round all ran at once, and so could the checks of files afterwards.
It is now told of every push, and a cut counts as one. That change alone, in one run with 40 million rows and no drain (`e0d2c6dd` has the timers):

| Save | Stall, steps | Speed | Upload | The call | Waiting for the round | The cut | The dense state |
|---|--:|--:|--:|--:|--:|--:|--:|
| All rows, before | 11.7 | 0.89 | 50 s | | | | |
| All rows | 2.95 | 0.94 | 62 s | 271 ms | 100 | 63 | 35 |
| Changes | 1.92 | 0.97 | 29 s | 230 ms | 88 | 48 | 33 |

Most of the rest of the call is small collectives. A server cut its 120 shards one after another, and now does so side by side. These figures are from before that.

## Object stores

| Fault | Cure | Seen |
|---|---|---|
| Ten retries ran out in 2 s | Only the 30 s count | A checkpoint and a restore outlast 5 s of throttling |
| Parts differed in size | One size for each file, from its snapshot's bound | A store with R2's rule takes them |
| A prune read rows through its caller | The servers read them, if the caller has a cluster | 0 MB of 15 |
| It removed one file at a time | 64 at once | 256 files in 0.6 s, at 30 ms each |
