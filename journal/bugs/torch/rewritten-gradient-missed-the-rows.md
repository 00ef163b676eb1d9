# A gradient that is rewritten after a step misses the rows

**Closed** by [two rules](../../design/read-only-gradients.md), which replaced the mechanism, tests and cases below.

**Open.** A fix was undone.

**Found by** a model that tested the PyTorch layer.

**How it shows.** With a dense optimizer made from `dense_parameters(model)`, a loop copies each task's flat gradient into `.grad` and steps. The rows take only the first step. So it is with `neg_`, `mul_` and an assigned `detach()`.

**Cause.** The first step leaves the rows' gradient used up, and none of these writes changes that. The dense gradients have changed, so the second step does not count as a repeat either.

**The attempt that failed** is `7b5897aa`. Any write revived the gradient at the next step, unless a forward pass had come since, or the first dense gradient was gone or zero. A model that tested it found two regressions in commoner loops, and a gap:

- Two losses of one forward pass each took a clipped step. The second reached no table, and the rows got the first gradient twice.
- A job's trainer without a batch clipped and stepped, and pushed its last gradient again each time.
- The rewrite was still missed if the first dense gradient was all zeros.

Scaling a used-up gradient does not say whether the loop wants another step on it, or only scales every `.grad` of the model.

**Tests.** `tests/pytorch/test_what_leaves_the_rows_alone.py` has both regressions. What is open has `tests/known_issues/cases/torch/rewritten_gradient_misses_the_rows.py`.
