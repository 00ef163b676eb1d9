# What a resume may change, and what it must tell

Four faults came from using `save` and `resume` as a team with one cluster would.

## A job may destroy only what it trains

An experiment held production's table frozen, and its roll-back restored that table too. Production lost every update since the experiment's save.

| Option | Why not |
|---|---|
| Spare frozen tables | One that was trained and then frozen must come back. One that is only read need not be frozen |
| Spare whatever the save says was not trained | A table that is unfrozen after the last save would stay ahead of the dense weights, in silence |
| Note in the folder when a table is first trained | `save_tables` has no folder, and a lost note brings that silence back |
| Ask the shards who wrote last | They know jobs, and each attempt is a new job |
| **Restore what is known to be the job's own, and raise for any other table that has changed** | Chosen. `trains=` then says whose it is |

The two ambiguous cases look the same from the save and from the cluster, so the caller has to tell. The price is one argument for a job that unfreezes tables.

A save from before the first step has trained nothing, and must still roll back. There a table counts if an optimizer holds it, it is not frozen, and nobody had trained it.
At first the last condition was missing, so a job that read production's table through `detach()` alone restored it. Now a job that fine-tunes a trained table, and resumes from such a save, must pass `trains=`.
Raising for new tables too would have stopped every script that saves at step 0. So a job that saves with a new table in its optimizer has claimed that table.

## Each rank's own state

Only rank 0's state was saved, so every rank resumed at rank 0's place in the data. A wrapper that marks such objects would leave the default wrong.
Each rank now compares hashes of its values with rank 0's, and the save keeps those that differ. Replicated weights cost a hash and no space.

With another number of ranks, refusing every difference would have stopped any model with a batch norm, and any script that saves its local loss.
So modules, optimizers and float tensors take rank 0's, other objects are refused before anything loads, and a plain value raises only when it is read.

Under FSDP2, the names of sharded optimizer state were kept for the whole process, so two optimizers could not differ. They now travel in each optimizer's first group.

## A URL as the folder

`save("s3://...")` wrote to a local folder called `s3:`. Both calls now refuse a URL, also with the single slash that `pathlib` leaves of it.

## How far the rows are ahead

After `"keep going"`, replaying the data since the save raised held-out log loss by 3% after 50 steps, and by 8% to 9.5% after 200. Skipping it cost nothing.

| Source of the count | Outcome |
|---|---|
| The job's step number | A drain adds up to 62 empty steps, and one host's pushes carry no step |
| Updates since the save, over updates a step | The save before the first step knows no rate |
| A counter in the save's folder | It is lost with the machine, which is the usual crash |
| **The shards count the steps that train a table** | Chosen. The count is a part of the moment |
