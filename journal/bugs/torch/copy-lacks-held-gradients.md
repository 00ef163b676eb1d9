# A copy of a state dict on several hosts lacked held gradients

**How it showed.** Found by a model that tested the known issues. `torch.save(model.state_dict())` lacked about 3 of 3,000 steps, in silence.

**The cause.** The copy reads the servers, and other hosts' caches hold gradients under leases.

**The fix.** Such a copy, and `revert`, raise until the job has drained, unless the table has no leases or the caller accepts the rows. Having the other hosts flush from a thread was rejected, since training would then depend on timing. Under torchft no drain exists, so copies stay as they were. So does evaluation.

**What it cost.** A script that copied without the guide's `drain()` now raises.

**The test.** `test_a_copy_that_might_lack_held_gradients_is_refused` in `tests/pytorch/scenarios/test_graphs_and_hosts.py`.

Since replaced by [one gate for saves and copies](../../design/one-gate-for-saves.md), which closes what was open here. Its tests replace those above.
