# A step that was repeated after the dense rule had raised trained the rows twice

**Found by** a model that tested 0.5.

**How it showed.** The dense optimizer ran out of memory for its momentum, or a signal's handler raised there. The loop called `step()` again, as the manual says. The dense weights then had one step, and the rows two.

**Cause.** The rows step as the dense rule begins. The second call took their spent gradient for a second step on purpose, which PyTorch allows.

**Fix.** A call that repeats one which had pushed leaves spent gradients out.

**Test.** `test_so_does_one_whose_dense_rule_raised_after_the_rows_had_stepped` in `tests/pytorch/test_interrupted_steps.py`.

**What its tester found.** In a job the repeated call still took an empty step, which put its rank ahead of the others. It now takes none while the pushed gradients are still on the weights. A rank that had no table gradient at all in that step cannot be told from one that has gone on, and still takes another.
