# On one rank under FSDP2, a hook clipped by a norm that lacked the rows

Found by an independent tester of the fix that made PyTorch's clipping work there. It is partly fixed.

**How it showed.** A pre-hook of the dense optimizer summed `grad.pow(2)` and scaled each gradient. The weights ended 1.07 from PyTorch's, with no error.

**The cause.** Under FSDP2 such a sum has only the stand-in's gradient. Scaling the rows by the resulting `DTensor` used to raise by accident, and that fix let it pass.

**The fix.** In a hook, such a factor is taken only from PyTorch's own clipping. Any other raises `WeightError` (`python/embank/torch/_anchor.py`).

**What stays open.** A factor that went through `.item()` is a number like any other, so it still passes, as it [does on several ranks](clipping-by-hand-in-a-hook.md). No fix was tried.

**The test.** `tests/pytorch/test_norms_under_fsdp.py`, whose second case is expected to fail.
