# A connection stayed silent for three seconds after a cut had healed

**Found by** CI, in the audit's `counting` run.

**How it showed.** A host had been cut off for a little over 3 s. A second after the cut had ended, its read timed out with
"its server is connected, but silent". The next fault had just killed that host's other trainer, so the audit blamed the wait on that.
Passing runs show the same silence, of up to 2.6 s. They pass because no read happens to begin early in it.

**The cause.** TCP tries again after 0.2, 0.6, 1.4, 3.0 and 6.2 s. A worker gives a silent connection up after 4 to 6 s.
So a cut of 3 to 4 s was too short for a new connection, and the old one slept until its sixth second. That holds in either direction.

**The fix.** Both ends of every link set `TCP_RTO_MAX_MS` to one second. The audit's rule and timing are unchanged.
Giving up sooner was rejected, since a link with queues of 2 s would then lose what had crossed it.

**What it cost.** A link that acknowledges nothing for a second carries one repeated packet each second. The kernel gives up
on a peer after about 15 s without any acknowledgement, and callers then dial again. Linux before 6.15 lacks the option, and still waits up to 3 s.

**The test.** `test_a_connection_that_outlives_a_cut_answers_within_a_second_of_its_end` in `tests/client/test_silent_server.py`. It took 2.5 s without the fix.
