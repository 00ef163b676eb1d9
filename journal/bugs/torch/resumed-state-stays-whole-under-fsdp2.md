# Under FSDP2 an optimizer inside a trainer object could not step after `resume`

**How it showed.** Found by an independent tester of the clients. The first `step()` after `resume` pushed the rows, and then raised "got mixed torch.Tensor and DTensor". Every restart did the same.

**The cause.** A save has every tensor whole, and `resume` shards an object's state like its present `state_dict()`. A new optimizer has no state yet, so its moments stayed whole.

**The fix.** After a `resume`, each optimizer's next step first shards any whole state of a sharded parameter. Every rank has the whole tensor, so none waits for another. Until that step each rank holds those tensors whole.
A second tester found that this broke an optimizer of the user's own that keeps its state whole. So for those only keys that were sharded in the save count, which `dense.pt` lists under `sharded`.

**The test.** `test_an_optimizer_inside_an_object_gets_its_state_sharded` in `tests/pytorch/test_resuming_parts.py`.
