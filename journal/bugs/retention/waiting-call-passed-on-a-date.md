# A call that waited for the last step passed that step's date on to the next

**How it showed.** Seed 80 of `watermarks` counted 45 overtaken updates where the checker allowed 41, and two tests failed on it. The checker was right. The code at fault had not changed, but the seed's course had.

**Cause,** from its trace. At 9.45 s a trainer handed over updates for step 32, which dated that step on every shard. At 9.59 s another trainer called with an empty step 33, and waited. Calls share the first date since the last step was taken, so it got that of step 32.
The host was then cut off, and expiry went on without it. The other trainers made their updates for step 33 after 11.7 s, but a step had the earliest date of all its calls, on every shard. So fresh updates counted as overtaken.
No update was lost, but after a silence of a minute or more that false alarm would end the job. [An earlier fix](early-call-dated-every-shard.md) covered only the calls of one step.

**Fix.** On each shard, a step has the earliest date among the calls that have updates for that shard.

**What remains.** A waiting call still shares the last step's date on the shards that it does have updates for. That is too early, which can bring a report but loses no row.

**Test.** `a_call_that_waits_for_the_last_step_passes_its_date_to_no_shard_that_it_has_nothing_for`. Seed 80 stays among the 300 that the simulator's test runs.
