# PyTorch's usual resume restarted the rows' optimizer state

## How it showed

The state dicts of the model and the optimizer loaded on a new cluster, and Adagrad's sums began at zero.

## The cause

The optimizer's state dict said nothing about the tables.

## The fix

The group of each table whose rule has a state carries its fingerprint. Unless the table has that state or `restore_tables` is called, the
next `step()` raises `RowsMismatch` before it pushes. The load itself cannot raise, since `torch.distributed.checkpoint` loads the optimizer
before the tables are restored. The fingerprint follows the name in `table`, because a new key would keep earlier distributed checkpoints
from loading.

Rows that a load has set are counted apart, since they have no state. That count at first outlived `Client.restore`, and barred a sound
resume in the same process. It is now kept for each history of the table.

## What it cost

`Optimizer.state_dict()` now calls every shard. Earlier state dicts have no fingerprint, and load unchecked.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_no_step_is_taken_without_the_rows_own_state`, and the three after it for what must not be
refused.
So is `test_a_load_that_a_restore_has_undone_does_not_bar_the_usual_resume`.

## A state of another moment after `restore_tables`

A restore vouched for any optimizer's state, since Lightning takes its own before the drain, when the rows are not yet the saved ones.
Now `save_tables` notes the moments that the optimizer's state dicts have named since the last step, and that of the save, as short hashes
in `details`. A restore vouches only for those, whichever of the two is loaded first. A save of an earlier version names none, and is
trusted as before. It costs a save one call to every shard for each table.

The test is `test_restored_tables_do_not_vouch_for_the_state_of_another_moment`. The two before it are Lightning's order. One of them used
three more steps in place of a drain, which is this very bug, and now has updates that come with no step.

## A second attempt

Only the process that had loaded rows knew that they had no state. If every row had taken one step, a load gave them the saved versions too, and the next attempt took them
for restored ones. Rows that match on another table now count only if a shard says that it was trained or restored, which the workers' token may now ask.
The test is `test_nor_by_a_second_attempt_that_finds_the_rows_which_the_first_has_loaded`.
