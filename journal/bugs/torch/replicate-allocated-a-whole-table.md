# FSDP2's `replicate` tried to allocate 16 TB

**Found by** a review of 0.5.

**How it showed.** Around a module of a table that was opened by name, it failed in PyTorch's allocator.

**Cause.** It makes a tensor of the weight's shape, before the check that names `ignored_params`.

**Fix.** A new tensor from a weight that would not fit in the machine raises `WeightError` with that advice.

**Cost.** None.

**Test.** `replicate_by_fsdp_with_the_tables_ignored` in `tests/pytorch/test_under_ddp.py`.
