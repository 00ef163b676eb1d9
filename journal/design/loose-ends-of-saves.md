# Late saves, partial checkpoints and restores that do not fit

[Background saves](background-saves.md) and [restores in place](roll-back-in-place.md) each left ways to lose rows. Every fix below has a test that failed on `9d726184`.

## A save that ends after its job was rolled back

A paused job's save could end after its successor had rolled back. It was then the latest, and pruned the save that the successor stood on. The test found worse:
the roll-back freed the number of an unfinished save without rows, and the successor's next save took it. Two writers then shared its files.

| Option | Verdict |
|---|---|
| The writer asks the cluster just before its manifest | It can be paused after asking. And a finished upload would be thrown away just when its table has been dropped |
| It asks afterwards, and takes the save back | The successor may have rolled back to that very save |
| The roll-back adds a file that voids the save | If the writer has just finished and pruned, no save is left |
| **The roll-back creates the save's manifest itself, marked as called off** | Only one of the two can create that file. The number stays taken |

Only saves of the same cluster and tables are called off, or an experiment that starts from production's folder would end production's upload. That is done after the
restore, since a refused one must change nothing. So a save that ends *during* a roll-back stays. It is whole, and its caller has been told so.

## A restore at a shared URL

A job's save has only its own tables, and `restore` took the latest manifest. So it brought back one job's tables and reported success. Refusing would have been shorter, but leaves the
operator to put a cluster together by hand. It now follows the rule that prunes had already: each table's latest, back to the last checkpoint of the whole cluster. All files are
checked first, and all tables are closed and opened together. A prune had kept those older checkpoints without reading them, and now reads them.

The same rule lets a checkpoint leave out a table whose restore is stuck. Before, one job's failed roll-back ended all backups. The price is that a timer gets a warning where it got a failure.

## A restore that cannot fit

Loading beside the live table would be exact, and is what needed twice the memory. So the restore compares an estimate of its *growth* with each server's memory and disk. A roll-back to fewer rows is never refused.
With `min_updates` the manifest cannot tell, and one shard's files are counted.

One server of 60 MB, with three shards, in single runs. The sizes are the estimate over the budget:

| `--min-in-memory` | Width | 0.88, 0.93 | 0.97, 0.995 | 1.03 | Memory taken at 0.88 |
|--:|--:|---|---|---|--:|
| 1 | 64 | Restored | **Failed, and closed** | Refused | 0.87 |
| 1 | 8 | Restored | Restored | Refused | 0.84 |
| 0.3 | 64 | Restored | Restored | Refused | 0.85 |
| 0.02 | 4 | Restored | Restored | Refused | 0.76 |

The estimate leaves out the chunks that a growing table takes ahead, up to 10 MB on each shard, which is our guess for the first line. For narrow rows it errs towards refusing. To try all the same, drop the live table.

## Holds

A restore that succeeded removed all holds with its key, so as to clear up after failed tries. A second restore that was still running put its hold back within 2 s. Each now has a key of its own, and
one that fails moves its hold to the common key. The thread that looked every 2 s is gone. A restore that was killed, or lost its store, now holds its checkpoint for the whole day.

## A save of 0.2

It has no manifest, and `embank.saves` must not need PyTorch. An unpickler that turns every class into a dummy reads its plain values.
