# `GradScaler` crashed under FSDP2

**Found by** a review of 0.5.

**How it showed.** Unless the model's first parameter was a table, the first `scaler.step` raised PyTorch's "got mixed torch.Tensor and DTensor".

**Cause.** The scaler unscales all gradients in one call, which goes to the class of the first. Only a table's gradient knows how to part the two kinds.

**Fix.** During `unscale_` and `step`, which were patched already, the scaler sees the tables first.

**Cost.** A sort of the parameters in each step, only in a process that uses FSDP2.

**Test.** `test_a_scaler_works_wherever_the_table_is_among_the_parameters` in `tests/pytorch/test_fsdp_loops.py`.
