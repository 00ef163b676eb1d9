# A `ttl` shorter than a lease removed rows that were trained in every step

**How it showed.** In a slow synchronous job the most popular rows expired again and again.

**The cause.** Hosts hold a mature row's gradients until its lease ends, and a synchronous job cannot flush by the clock without losing its repeatability. The shard took the row for idle.

**The fix.** A table remembers when each job's last lease of steps began (`crates/shard/src/holds.rs`). A row that may have a lease expires only that much later than its `ttl`. A job that has had no round
within `ttl` does not count, so a pause still empties the table.

Hosts send nothing while their job pauses, so a row could still go in a pause that was shorter than `ttl`. The pause now counts as time in which updates are held, if the primary knows
of a host that has neither drained nor gone (`holders.rs`). Counting it for every job would keep all mature rows for a whole `ttl` after each job's end.

A checkpoint of a job that has not drained lacks what its hosts hold, so the rows in use expired as soon as they were restored. Such a checkpoint now puts the time of a table with a `ttl` back by
that of the job's last lease. All of its restored rows go that much later.

At first only a primary's memory of its connections told a paused job from one that had ended. After a failover in the pause, 197 of 200 rows expired. The log now tells (`crates/shard/src/jobs.rs`):
a job is there while a writer of its last round is open. A paused host keeps its writer open by asking for news once a second, on whichever connection it has. A silent one's writer is not closed within `ttl`,
unless its connection was closed or reset and it has not come back within an eighth of that. At first a connection that timed out counted too, so a long cut of the network passed for a crash.
So did one by a firewall that rejects packets, for Linux then reports the timeout as "connection refused" or "permission denied" (`a_cut_is_silence_...` in `crates/link/tests/link.rs`).

Hosts that hang up and come back later than that, as behind a proxy that is down, lost such a row in silence, and trained on from its `init`. They are told now. A sweep that removes a row which it would have
kept for a job that it takes for dead first logs that (`crates/shard/src/given_up.rs`), so a new primary knows it too. A host marks its parts once it has lost its connection while it held updates, and the shard refuses such a part from such a job, which ends the job.
A job that had drained, that held nothing for that shard, or for whose sake no row would have stayed goes on. One that comes back during the sweep keeps its rows. The shard does not know which rows were held, so a job may be ended that has lost none of its own.

At first a job that only flushed or closed after its return was not told, since plain pushes named no job. They do now, after such a cut (`PushedRows::held_by`). To refuse them for good would lose the held updates of all other rows too.
So the host sends them again without the name, and reports them as of unknown fate.

Two healthy jobs could be ended. One had flushed all that it held after a mere failover, and so no longer kept its rows from expiring: a host now forgets a cut once the shard has taken all that it held.
The other had the name of a job that was given up, and lost a connection in its first step: a host now names a cut only once it has had a round of its own.

**What stays open.** The row is still gone. Until the hosts return, the shard has seen exactly what it sees of a crashed job, whose rows must expire on time, leave the servers' memory and start afresh.
`the_rows_of_a_job_that_has_crashed_...` and the expected failure `hosts_that_come_back_long_after_a_reset_...` give the shard the same inputs from first to last and want opposite results, so no rule passes both.
Waiting a whole `ttl` for every host was tried: it doubles the life of mature rows after each crash. Waiting only until another job trains the table does so for every crashed job that is not started again.
Nobody could put the row back either: a host lacks the optimizer's state, and a server that kept the row aside would keep data beyond its `ttl`.

A second reader found the proof sound wherever the hosts reach no node at all: the test of the crash finds the row gone before anybody returns, so nothing that a host says later can help.
It does not cover hosts that are reset by one server and still reach another, which [now passes on that they live](reset-by-one-server-passed-for-a-crash.md).

Hosts also asked for news only once in `max_read_delay`, or not at all about a table that they had stopped looking up, and so missed the notice of a new `ttl`. They now ask after a second without news of any table whose updates they hold.

Sparing only the rows that moved within their last period would not do. A row that is used every 75 steps may reach its shard 124 steps apart. Nor does a row's present period tell what is held, since it shrinks when one host pushes early.

Other workers had a smaller form of the same fault. They held an update for up to half of `ttl`, so one that came late in a row's life could arrive after its end. They now hold it for a sixteenth,
and a shard waits that much longer. It sweeps 16 times in a `ttl` and not 8, so rows are no later than they were.

**After a long cut they are told.** A job of one host that was cut off for 180 s under a `ttl` of 200 s lost 290 rows in silence, whose updates it held. No shard can keep those rows, since it has never heard of the updates.
Under a `ttl` a push now says by when it was made, as a position in the shard's log and the time since (`PushedRows::made_by`). That stays true in a socket's buffer, and an outage of the shard does not count. A shard refuses a late push
with an id that has expired since (`crates/shard/src/late.rs`). The host sends it again without the date, and reports its updates as of unknown fate. A shard's time used to stop with its last row, so that no push was late for an emptied shard. It now goes on for long enough. Its copies cannot put the rows back, since not every row has one.

A shorter cut, and the corners that this left, have [a file of their own](expiry-in-a-cut-went-untold.md).

**The cost.** Twice as many sweeps, and under a `ttl` of less than eight minutes more frequent flushes. In a synchronous job with leases, mature rows go later by the time of about 72 steps, at the default bounds.
After a job's crash they go later by up to an eighth of `ttl` or two minutes, and by up to `ttl` if its machine went silent, or the primary fails at that time too. A host that holds updates reads each shard's clock at least once a second.
A job that was taken for dead and returns with held updates usually has to be started again.

**The tests.** `test_rows_are_not_saved_as_idle_...` in `tests/checkpoints/test_retention_restored.py`, `a_row_that_a_synchronous_job_updates_within_every_ttl_...` and `a_leased_row_that_falls_out_of_use_...` in `crates/shard/tests/shard/retention.rs`,
`a_row_waits_for_an_update_that_may_be_held_...`, `a_pause_shorter_than_the_ttl_...`, the tests after it up to `a_job_that_has_drained_or_gone_...` in `crates/replica/tests/rounds/retention.rs`, and `under_a_ttl_no_update_is_held_...` and `a_host_hears_of_a_new_retention_...` in `crates/cache/tests/cache/copies.rs`.
`a_synchronous_host_says_that_it_was_cut_off_...` and the tests after it are in `outages.rs` beside that, among them `a_worker_is_told_...` and `a_cut_that_has_cost_no_row_...`. `so_does_a_lone_worker` is in the replica's `retention.rs`.
