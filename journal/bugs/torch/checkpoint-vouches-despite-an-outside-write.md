# A checkpoint vouched for a state dict despite an outside write

**Found by** a review of 0.5.

**How it showed.** Another worker updated a table between `state_dict()` and `save_tables`. After a restore, that state dict loaded beside other rows than it was taken with.

**Cause.** The checkpoint listed every moment that a state dict had named since the job's last step.

**Fix.** It lists only provisional ones, which a drain completes, unless the host has since heard of another writer, and those of free-running jobs. Any other lacks none of the job's steps, so it is the checkpoint's own or is wrong.

**Cost.** A job that shares a large table with another writer must take its state dicts after `save_tables`, or load them inside `accept_current_rows`.

**Left.** With an undrained state dict, an outside write that comes after the drain has ended, and before the checkpoint begins, is not heard of.

**Test.** `test_a_checkpoint_does_not_vouch_for_a_state_dict_from_before_an_outside_write` in `tests/pytorch/test_resuming_after_changes.py`.
