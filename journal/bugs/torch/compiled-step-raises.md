# `torch.compile(optimizer.step)` raised on older versions of PyTorch

**How it showed.** Found by a developer while testing the dense optimizer's hooks. On 2.6 and 2.11 the first step raised a `TypeError` from inside the compiler, which said nothing of what to do.

**The cause.** The compiler traced embank's own bookkeeping and its calls to the cluster.

**The fix.** All of the step but its closure is kept from the compiler. So `dense` steps eagerly too. To compile that, step it as an optimizer of its own.
The new method was first called `_step`, which a tester found to clash with a subclass's counter.

**The test.** `test_an_optimizers_step_may_be_compiled` in `tests/pytorch/test_step_hooks.py`. Without the fix it fails under `make test-old-torch`, with `TORCH=2.6.0` or `2.11.0`, and not on the newest version.
