# An optimizer's own state dict was refused on several hosts

**Found by** a model that tested the latest fixes.

**How it showed.** With two ranks and no drain, `optimizer.load_state_dict(optimizer.state_dict())` made the next step raise `RowsMismatch` in 12 of 30 tries. Right after the first step, the state dict could say "untrained", and its load then began a reset on one host, which hung.

**Cause.** The state dict named the table's moment while the last step was on its way to the shards.

**Fix.** In a synchronous job of fixed hosts, no step happens without this trainer. So a label that this optimizer made since the job's last step fits, if the table has only taken updates since. The label is known by its identity, since that of the step before can have the same text.

**At first it stayed open** after a drain, whose empty steps count as steps, for a state dict that went through a file, and for another optimizer. Waiting for the step in `state_dict()` would mend the file and the other optimizer, and was considered and not built: a call that one rank may make alone would then wait for a slow or dead peer, and gradients that hosts hold back would still be missing.

**Cost.** None measured. Such a load makes one request for the table's moment, as before.

A model that tested this fix found that it also let a drained state dict pass after another worker had trained the table. A label from after a drain now gets no such favour: `test_a_drained_state_dict_does_not_fit_...` failed before. An undrained one still passes another worker's updates until the job's next step, which 0.3 refused.

**Test.** `test_a_state_dict_from_before_the_other_hosts_half_of_a_step_is_refused` in `tests/pytorch/test_new_optimizers.py`, seen failing without the fix. [A later rule](../../design/state-dicts-amid-rounds.md) has replaced this fix.

Another found that this also refuses an undrained state dict after a drain that takes no step, as 0.3 does. That was part of the known issue.

**The later fix.** The label itself now names the job's last step: the id of its term, and how often `step()` has been called. All trainers agree on that, a drain does not change it, and the client keeps it when the job closes.
So it needs no identity, and works through a file, on another rank, in another optimizer and after a save. The gate for copies could not be used, since Lightning takes the optimizer's state dict before its hook drains.
At first such a state dict still passed if another worker had trained the table. Bounding the table's count of steps was considered, but a flush counts as steps too, so the bound would be a guess. [The shards now say](../../design/one-gate-for-saves.md#the-attack) whether anyone else has written.
The tests are in `tests/pytorch/test_undrained_state_dicts.py`.
