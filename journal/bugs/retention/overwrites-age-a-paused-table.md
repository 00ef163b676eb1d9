# Overwrites during a pause in training expired all trained rows

**Found by** a model that tested this round's fixes of retention.

**How it showed.** A feeder overwrote new ids once a second for twice the `ttl`, and none of 100 trained rows was left.

**Cause.** A tick took any write for training.

**Fix.** Only gradients count. The primary alone decides which tables a tick calls idle, so replicas need store nothing more.

**Cost.** A table that is only ever overwritten no longer shrinks. An `update` with no ids [still counted](empty-updates-age-rows.md) as training.

**Test.** `test_overwrites_of_other_rows_age_none` in `tests/jobs/test_pauses_in_training.py`.
