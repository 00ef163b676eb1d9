# A backup that fell behind was sent more rows than fit

**Found by** a rare failure of `pushes_whose_rows_would_not_fit_on_either_holder_are_refused_before_the_log`, which a model traced.

**How it showed.** With the backup at `nice 19` beside busy loops, 5 runs of 30 took 6 or 8 pushes of 49 MB into a budget of 256 MiB. Pausing the backup did not show it: it has to answer heartbeats while it applies slowly.

**Cause.** A primary counts each logged write at its largest until the backup has applied it. Once the backup lagged, the primary stopped counting at once, and relied on the backup to allow for the primary's rows.
But the backup's last word on its spare memory was from before it had been told of those.

**Fix.** For a backup that lags, a write is counted until the backup has answered a message that told of rows which include it (`Progress::counted`). None of 30 such runs failed.

**Cost.** While a backup lags and memory is nearly spent, a write can wait for one more exchange with it, at most two heartbeats.

**What is left.** A backup that is still loading or copying its rows is not waited for, as before. It can be sent what is logged during one such exchange too much.

**Test.** `crates/replica/tests/pair.rs`: `a_backup_that_falls_behind_is_sent_no_more_rows_than_will_fit`. Without the fix, 22.5 MB go into 16.8.
