# Ranks resumed with another sub-mesh's weights

**Found by** a model that tested saves.

**How it showed.** Under FSDP2 on pairs of ranks, the second pair got the first pair's head.

**Cause.** Sharded tensors were taken to be equal on all ranks, and only rank 0's were kept.

**Fix.** `save` refuses a tensor whose mesh lacks some of its ranks.

**Cost.** Such a model needs `torch.distributed.checkpoint`.

**Test.** `a_tensor_of_some_ranks`, in `tests/pytorch/test_saves_of_several_ranks.py`.
