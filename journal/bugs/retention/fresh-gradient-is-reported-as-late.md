# A fresh gradient was reported as late

**Found by** a model that tested [the fix that caused it](sum-and-plain-copy-lost-their-dates.md).

**How it showed.** A loop read a small table's gradient as a matrix, skipped that batch, drained and paused beyond `ttl`. Its next gradient for that row brought a `StalenessWarning`.

**Cause.** Any step with one of a copy's rows inherited the copy's date, even if expiry no longer waited for that.

**Fix.** A step inherits so old a date only if an ordinary tensor has become a gradient of that table since the copy's backward pass.

**Cost.** A copy that is older than `ttl` and returns through a lookup's backward pass counts as a new gradient.

**Later.** A loop that also made gradients from ordinary tensors still got the false alarm. That ended when [lookups came to date gradients](../../design/a-lookup-dates-its-gradient.md), which replaced this fix.

**Test.** `test_an_ordinary_tensor_has_the_date_of_its_own_step` in `tests/pytorch/test_expiry_before_a_step.py`.
