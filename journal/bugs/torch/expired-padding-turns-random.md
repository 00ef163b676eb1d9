# An evaluator's padding turned random when its row expired

An independent tester of the clients suspected it from the code.

**How it showed.** A converted `nn.Embedding` with no `Optimizer` gave the table's `init` for its padding, where the trainer had zeros, with no error. That row is never updated, so under a `ttl` it is sure to expire.

**The cause.** Such a module [looked a stored padding row up like any other](padding-loaded-elsewhere-stays-zero.md), and so never learnt that it had gone.

**The fix.** It takes a row of zeros for padding, as a trainer does, and reads that row before each lookup in case another process has loaded it (`follow_padding` in `python/embank/torch/tensors/_weight.py`).
To do so only under a `ttl` would be cheaper, but a retention can be set at any time, and a handle is not told.

**What it cost.** One more request for each lookup of a converted `nn.Embedding` whose padding is zero, while it has no optimizer. Several tables do not share it: with 26, a tester's forward pass took 14 to 24 ms in place of 5 to 7, on a busy machine. To avoid it, serve a model that was reverted, or an export.

**The test.** `test_padding_that_expires_under_an_evaluator_stays_zero` in `tests/pytorch/test_resuming.py`.
