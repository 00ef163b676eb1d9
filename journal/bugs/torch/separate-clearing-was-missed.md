# A separate dense optimizer's cleared state was missed after a resume

**Closed** by [two rules](../../design/read-only-gradients.md), which replaced the mechanism, tests and cases below.

**Found by** a model that tested the PyTorch layer.

**How it showed.** The dense Adam held the table and was stepped apart. After `resume` and `dense.state.clear()`, a row moved to 1.71 for PyTorch's 2. Without the resume the step raises. It was also missed if a save came after the clearing, or a step in which the table had no gradient.

**Cause.** The check ran only once that optimizer had stepped since the last load, and any step with no rows erased the evidence.

**Fix.** `resume`, later loads and every step of a separate holder note whether its state is filled, and whether a step began from an emptied one. A save after a clearing labels the tables `cleared`. The next dense step with rows then raises before its weights move. These notes never reset rows, since [that lost state before](emptied-state-was-kept.md).

**Open** if the optimizer is loaded outside `resume`, and cleared before its first step in this program. PyTorch has no global hook for loads. Refusing every empty holder beside loaded rows was considered and not built: it would stop plain SGD, and programs that load no dense state on purpose. See `tests/known_issues/cases/torch/state_cleared_after_an_unseen_load.py`.

A later model found three more gaps. `resume` noted the state on Accelerate's wrapper and not on the optimizer inside, which it now does too. The other two are open, in the same case, and no change was built for them, since each would guess again and [the last guess refused a sound program](reset-of-the-head-was-refused.md). Loading an empty state dict after a resume looks like going back to a save from before the dense weights' first step. And a `cleared` label beside a dense state that has entries means either that a step without rows refilled it or that the program put it back; telling them apart needs a new word in saved labels.

**Cost.** Such a loop now has to make a new `embank.torch.Optimizer`, as it must without a resume.

**Test.** `test_nor_does_it_after_a_load_a_save_or_a_step_without_rows` in `tests/pytorch/test_new_optimizers.py`, seen failing without the fix. It also has twelve sequences that must not raise.
