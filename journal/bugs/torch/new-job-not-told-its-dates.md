# Declaring a job let a trainer that was shut out in again

**How it showed.** Found by an independent tester of saves and loads. A trainer declared a job under the name of its last one, and its gradients landed on rows that another process had loaded. So they did after a job that was closed without a step.

**The cause.** A trainer tells a cache since when it has trained, and remembered having done so by the job's name. But each job has a new cache, and makes the client's own forget.

**The fix.** Declaring a job forgets which cache was told.

**What it cost.** Nothing.

**The test.** `test_a_job_does_not_let_it_in_again` in `tests/pytorch/test_shutting_out.py`.
