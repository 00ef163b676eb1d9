# The last second reading

A model that had written none of them read every change of behaviour, and of a test or checker, since `9d726184`. Then it tried the riskiest on real processes.

## Two losses in prunes

A plain restore now [draws on several checkpoints](loose-ends-of-saves.md). So the rule is that **no prune may change what it gives**, and prunes broke that in two ways.

| What happened | Now |
|---|---|
| The latest checkpoint was partial, and S3 refused one read of an older manifest. The prune removed that, although it was a table's only checkpoint | It refuses. A manifest that is really damaged still goes |
| A prune removed the last checkpoint of the whole cluster, and kept an older one. A restore then looked further back, and put a dropped table over a new one of its name | That checkpoint stays while any older one does |

For the second, the prune could have stopped looking where a restore does. But a hold keeps the older one all the same, and that way deletes more.
Also, a failed restore from several checkpoints advised restoring the latest alone, which left the other tables closed. And nothing said that a table came from an older checkpoint.

Afterwards 66 random runs of up to 60 saves, checkpoints, drops, failed restores and prunes gave the rows that a model predicts. They had 559 prunes, 433 restores and 58 checkpoints beside a closed table.

## What held

- **Late saves.** 46 jobs in turn were paused at a random moment, and woken or killed after a successor's roll-back. Nine saves were called off. Every resume had its step's rows, and no confirmed save was lost.
- **Redials.** On full links of 2, 20 and 100 Mbit/s, none of 72 connections was dialled again in 70 s, and a third of them were idle. With 2 s of queue each way, one of 24 was. We did not find out by which rule.
- **`embank salvage`** gave exact rows after deletions and roll-backs, with `int16` and with admission.
- **The moves in `node` and `placement`** kept every duration and condition. That was checked by reading the lines that are not in both versions.

## Tests that were weaker, and are restored

| What was lost | Now |
|---|---|
| No restore ran out of memory after closing its table, once the estimate refused the old test's | One misleads the estimate, and has the old checks |
| No checkpoint was refused for a closed table | It is if no other table is open |
| Since the tier, a full replica's memory was measured only after its first removal | With the default blocks it is measured before. The rig's blocks of 256 bytes had made their addresses outweigh the saving |

## Still thin

- A table may stay closed for more than a day while a timer prunes. Its latest checkpoint is kept, but an older one that its restore had wanted may go.
- The estimate of room spreads growth evenly over the shards. After one shard's loss, a nearly full server that would gain nothing can refuse a restore. We only read this.
- `embank salvage` opens the log as a restart does, so it may cut it, and deletes log files before a gap. It passes over closed tables in silence, and once did not notice that the newest log file was missing.
- A process that is killed while it takes a save's number leaves a small draft, which the next saves did not remove.
