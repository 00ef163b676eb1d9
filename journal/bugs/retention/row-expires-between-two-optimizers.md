# A row expired between two optimizers' steps

**Found by** a model that read the code, and reproduced by the one that fixed it.

**How it showed.** One backward pass reached two tables. The second optimizer stepped seconds after the first, its gradient trained a fresh row, and nobody was told.

**Cause.** A backward pass dated the trainer's next step, whichever tables that had.

**Fix.** A table with a `ttl` keeps that date until a step has its gradients (`Dates::kept`).

**Cost.** A host's tables share one watermark, so a gradient that is never stepped delays the expiry of all. The date is therefore kept for at most their shortest `ttl`. A `ttl` that was set after the table was opened counts once it is opened again.

**Test.** The last two in `tests/pytorch/test_expiry_before_a_step.py`.
