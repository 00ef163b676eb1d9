# A fresh gradient was reported as late

**Found by** a model that tested [the fix that caused it](sum-and-plain-copy-lost-their-dates.md).

**How it showed.** A loop read a small table's gradient as a matrix, skipped that batch, drained and paused beyond `ttl`. Its next gradient for that row brought a `StalenessWarning`.

**Cause.** Any step with one of a copy's rows inherited the copy's date, even if expiry no longer waited for that.

**Fix.** A step inherits so old a date only if an ordinary tensor has become a gradient of that table since the copy's backward pass.

**Cost.** A copy that is older than `ttl` and returns through a lookup's backward pass counts as a new gradient.

**Limit.** Nobody can tell what an ordinary tensor holds. So a loop that also makes gradients from such tensors still gets the false alarm: `tests/known_issues/cases/torch/fresh_gradient_is_reported_as_late.py`.

**Test.** `test_a_copy_from_before_a_pause_is_late_only_if_it_comes_back` in `tests/pytorch/test_expiry_before_a_step.py`.
