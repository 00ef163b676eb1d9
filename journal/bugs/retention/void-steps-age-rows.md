# Steps that one host objected to emptied a table

**Found by** a review of 0.5.

**How it showed.** Under `in_backward`, one of two ranks had NaN gradients for three times the `ttl`. No step was applied, and all 400 rows expired.

**Cause.** The sound host named its stepped tables in its first part, before it knew the step's verdict, and a shard takes that for training.

**Fix.** A host names them in the second half of the step, and only if the step counts.

**Cost.** None.

**Test.** `a_synchronous_step_is_reported_as_training_only_once_nobody_has_objected` in `crates/cache/tests/cache/expiry.rs`.
