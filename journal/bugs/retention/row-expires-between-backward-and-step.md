# A row expired between `backward()` and `step()`

**Found by** a model that tested this round's fixes of retention.

**How it showed.** Its gradient trained a fresh row, and nobody was told.

**Cause.** Only `update` dated an open step. The PyTorch layer keeps its gradients in `.grad`.

**Fix.** A backward pass dates the step too (`Bank.date_gradient`).

**Cost.** One more call to the cache in each step. A backward pass that no step follows holds expiry back until the client's next step or its end. With two optimizers on one client and no job, the first to step [ended that wait for both](row-expires-between-two-optimizers.md).

**Test.** `tests/pytorch/test_expiry_before_a_step.py`.
