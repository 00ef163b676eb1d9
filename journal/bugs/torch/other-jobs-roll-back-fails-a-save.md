# Another job's roll-back failed this job's `save`

## How it showed

`embank.torch.save` and `embank checkpoint` raised `TableDropped` when any table of the cluster was dropped or replaced meanwhile.

## The cause

A snapshot failed as a whole once one of its tables had gone.

## The fix

A snapshot goes on without such a table, and says so. If another table has taken its name, the checkpoint makes a further pass on
top of the first, with that table and whatever has changed. So a long checkpoint loses no work. A backup fails after 16 passes. A
model's save fails at once for its own tables, and after three passes leaves out the others that keep being replaced.
Its own are those of every rank. At first only rank 0's counted, so a save could succeed without another rank's table.

A restore of the whole cluster starts a new history, which left three more holes:

- A roll-back chose a new history if its job was alone *before* the rows were loaded, and so cut off a job that started meanwhile. It now chooses in the step that switches the tables.
- `embank checkpoint` failed, though it is no worker. It starts again, unless the history came without new tables, as after an accepted loss.
- A save named its tables, so one whose tables were restored or replaced between its flush and its snapshot *succeeded*, with other rows. It now gives their ids and history.

An operator's restore of the whole cluster still fails a job's save, as it ends every job by design. The save before stays in force.

## What it cost

New fields and a new reply in the calls of a transfer.

## The test

The first five tests in `tests/checkpoints/test_beside_others.py`, and `test_a_save_fails_without_the_table_of_any_rank` in
`tests/pytorch/test_save.py`.
