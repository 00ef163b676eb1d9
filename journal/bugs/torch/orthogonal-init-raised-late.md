# `nn.init.orthogonal_` set the rows and then raised

**How it showed.** Listed by a model that read the documents for known bugs.

**The cause.** It copies a matrix into the weight, which is allowed, and then scales that in place, which is not.

**The fix.** That function copies into a view of the weight, and such a copy is refused. At first it was recognised by the call stack.

**What it cost.** Nothing.

**The test.** `test_an_orthogonal_init_sets_no_row` in `tests/pytorch/scenarios/test_refused_steps.py`.
