# Under FSDP2 an optimizer of your own can fail to step after `resume`

**How it showed.** Suspected by an independent tester of [an earlier fix](resumed-state-stays-whole-under-fsdp2.md), and shown by the developer. Two optimizers of the user's own both kept `momentum`, one sharded and one whole.
After `resume` the second one's `step()` raised "got mixed torch.Tensor and DTensor".

**The cause.** A save lists the names of sharded state, but not whose it is, and `resume` keeps that list for the whole process. It cannot see which optimizer inside an object has loaded which state.

**Still open.** No attempt was made. PyTorch's own optimizers shard all their state, and do not need the list.

**The test.** `test_two_optimizers_may_keep_state_of_one_name_whole_and_sharded` in `tests/pytorch/test_resuming_parts.py` is expected to fail.
