# `resume(tables="keep going")` accepted a table that was older than the save

**How it showed.** An independent tester of the clients saw it in the code, and a test confirmed it. The cluster's disks were put back to before the save, and none of the sampled rows had changed in between. `resume` took the table for one that had trained on.

**The cause.** Either more updates or a sample that was no older sufficed. The sample was meant for fingerprints without counts.

**The fix.** For the very table that was saved, the count of updates decides. The sample still does after a roll-back, which lacks what other workers added just after the checkpoint.

**The test.** `test_keeping_going_refuses_disks_that_are_older_than_the_save` in `tests/pytorch/test_resuming_parts.py`.
