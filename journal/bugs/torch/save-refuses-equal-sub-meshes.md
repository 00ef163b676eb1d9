# A save refused tensor-parallel replicas

**Found by** a model that tested this release's fixes for regressions.

**How it showed.** `save` raised for a tensor-parallel layer that was replicated over data-parallel groups. Version 0.3 saved it.

**Cause.** Every sub-mesh was refused, whether or not its tensors differed from the others'.

**Fix.** The ranks compare hashes of the whole tensors, and refuse only if they differ.

**Cost.** Such tensors are gathered twice in a save, and hashed.

**Test.** `a_tensor_of_some_ranks`, in `tests/pytorch/test_saves_of_several_ranks.py`.
