# Pushes were sent again on a slow link that loses packets

**Who found it.** CI, in one run of `test_pushes_that_wait_behind_other_shards_on_a_slow_link_are_not_sent_again`.

**How it showed.** The worker sent 1.54 times its rows' bytes, where the test allows 1.4 and no repeat gives 1.07. Of 60 more runs, 34 repeated at least one push.

**The cause.** A connection told the cache of a slow link only for bytes that had not left, and looked only after a reply or two seconds of silence. Bytes that had
left and been lost did not count.

**The fix.** Before its timers run, and at most twice a second, a lane asks the kernel whether what it wrote half a second ago has arrived. If not, it renews
them. The test's limit is unchanged. A timer for each connection did the same, but woke an idle agent too often.

**What it cost.** Two system calls each half second for each connection of a busy lane.

**The test.** `test_no_copy_is_queued_behind_a_push_that_has_left_and_not_arrived` in `tests/client/test_silent_server.py`.
