# A flush applied held gradients at the latest rate

**How it showed.** Two hosts took 124 steps at `lr=1` and one at `lr=0`, and flushed. Up to 60 steps' gradients were acknowledged and changed nothing.

**The cause.** A host added up held gradients without their rates. Only a round gave them a mean, and outside one they went at the rate of the latest step.

**The fix.** A host keeps the mean rate of what each row holds, weighted by updates, and sends the row at that rate. Equal rates give exactly that rate, so a job with no schedule
keeps its bits. Rounds [use the same mean](new-job-stepped-at-the-old-jobs-rate.md), which also says what it costs.

**The test.** `test_every_gradient_counts_at_its_own_rate_however_it_is_sent` in `tests/jobs/test_rates.py`.
