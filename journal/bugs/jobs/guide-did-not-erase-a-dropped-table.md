# The guide's steps for erasing a dropped table erased nothing

**How it showed.** An independent tester dropped a table, took a checkpoint, deleted the holds and pruned. All of the table's rows were still in the row files.

**The cause.** A row file has all tables of its shard, and later checkpoints share it. The guide left out the checkpoint with `--full` that it asks for to erase single rows.

**The fix.** The guide has that step. The code is as it was. Starting afresh after every drop would take one line, but the checkpoint before a drop is spared for a day:
where small tables come and go, a day's checkpoints would each hold all rows of the large ones, and fill the disk.

**The test.** `test_the_guides_steps_erase_a_dropped_table`, in `tests/checkpoints/test_timer_beside_a_restore.py`, finds the rows after the old steps' checkpoint and none after the new steps.
