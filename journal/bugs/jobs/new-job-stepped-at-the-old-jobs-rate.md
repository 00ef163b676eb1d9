# A new job's first step of each mature row took the old job's rate

**How it showed.** One job trained at `lr=0.05` and drained. The next went on at `lr=0`, and mature rows moved. So they did after a drain within one job.

**The cause.** The shard guessed the rate of a held sum, as the mean of the table's rates over the row's whole period. It could not know that no gradient had waited so long.

**The fix.** Be told, and do not guess: hosts [send each row's mean rate](flush-applied-held-gradients-at-the-last-rate.md), and a round steps the row at the mean of those,
weighted by updates and added up in the order of the hosts. The push says so in a new field, and rounds without it replay by the old rule, to the same bits.

**What it cost.** While the rate changes, a held row takes about 6 bytes more in a push, where a compact row of 64 floats takes about 20. A held row takes 8 bytes more in the cache.
Under a schedule, a job with leases gives other bits than before: a row that was used in only some steps of its period gets the mean of those steps.

**The test.** `test_a_job_does_not_step_at_the_rate_of_the_job_before_it` in `tests/jobs/test_rates.py`.
