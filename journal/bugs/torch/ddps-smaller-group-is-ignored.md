# Under DDP with a smaller group, the rows' gradients were divided by all ranks

**How it showed.** Found by an independent tester of the clients. Three ranks trained two models, each under `DDP(model, process_group=...)`. The rows took smaller steps than in PyTorch, without an error.

**The cause.** `Optimizer` averages over its own `group`, which is all ranks by default. Nothing compared that with the group of DDP, or the mesh of FSDP2.

**The fix.** If the optimizer averages and was given no group, a lookup for training raises `WeightError` inside a DDP or FSDP2 of fewer ranks.
It does not take over their group: the optimizer may be made before the wrapper, and under tensor parallelism all ranks do train one table.

**What it cost.** Whoever wants that has to pass `group=torch.distributed.group.WORLD`.

**The test.** `tests/pytorch/test_smaller_groups.py`.
