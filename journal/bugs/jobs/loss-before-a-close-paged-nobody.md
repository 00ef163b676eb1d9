# A loss just before a close paged nobody

**Found by** a model that tested as a user.

**How it showed.** A trainer got `UpdatesLost` and left its `with` block. `embank_worker_updates_lost_total` stayed at 0.

**Cause.** A host reported once a second, and not when it stopped.

**Fix.** A cache that stops sends a last report if it has unreported losses. Those of a killed agent are still in no metric.

**Cost.** Up to a second in a close after a loss, if the coordinators are silent.

**Test.** `tests/jobs/test_end_of_a_job.py`: `test_a_loss_just_before_the_close_reaches_the_metrics`.
