# A lookup lacked a refused step before its loss was counted

**How it showed.** Seed 1300000158 of `loads` failed "own updates". A load had refused a host's first part. Its next lookup returned without that step, while `stats()` showed no loss.

**Cause.** The fate of a first part waits until the step is recorded, since an objection may yet void the step. Recording gives way to the trainers' lookups, which so came first.

**Fix.** A shard serves no lookup while it has such a fate to report. The guarantees allowed either order, but this took less than teaching the checker an exception.

**Test.** `a_lookup_lacks_a_refused_step_only_once_its_loss_is_counted` shuts an exact job out again and again. Without the fix, four of the ten seeds of its first draft failed that way.
