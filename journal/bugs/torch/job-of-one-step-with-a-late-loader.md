# A job of one step that closes without a drain can lose it to its own late loader

**How it showed.** Found by an independent tester of loads. Each of two hosts loaded the same rows, declared a job and took one step, one after the other. Both closed with no drain, and the first got `UpdatesLost`.

**The cause.** A host learns that the later load was its own job's only in the first round. One that closes does not wait for that round, since the other host may never come, and so goes by its own arrival.

**Still open.** No attempt was made. The loss is reported, and a drain or a second step avoids it.

**The test.** `test_a_job_of_one_step_with_a_late_loader_closes_without_a_drain` in `tests/pytorch/test_shutting_out.py` is expected to fail.
