# Backward passes that stepped no row emptied a table

**Found by** a model that tested retention. 0.3 has it too.

**How it showed.** After one real step, a loop went on calling `backward()`, but trained only the dense head or skipped every batch. After one `ttl` all 400 rows were gone, even in a table that was no longer looked up.

**Cause.** A backward pass dates its gradients, which raises the host's count of calls. A shard takes each rise for training of the tables that the host names, and those were the last step's, however old.

**Fix.** The host names only tables that it has stepped since its last report. A call that just dates gradients names none, and a step raises the count itself. The protocol is unchanged.

**Cost.** A request between a backward pass and its step has a few more bytes. Time in which gradients are only accumulated is a break in training.

**Limit.** A synchronous host still reported a step that another host then objected to, [which is fixed too](void-steps-age-rows.md).

**Test.** `tests/pytorch/test_backward_without_steps.py`.
