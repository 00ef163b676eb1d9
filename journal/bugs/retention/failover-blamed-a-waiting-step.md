# A failover ended a synchronous job that had lost nothing

**How it showed.** Found by an independent tester of the expiry fixes, as a regression of `9fb86000`. One host waited 20 s for another, while 100,000 rows that the job never used expired.
Then the primary was killed. The waiting host got `UpdatesLost`, since its step had a new id and the shard "no longer knows which" rows went.

**The cause.** A part keeps its date when it is sent again. The new primary held every expiry since that date against it, though the old one had spared its rows all along.

**The fix.** A host notes the log position of each notice that its parts wait in a round, and sends it with them (`PushedRows::spared_through`). Expiries up to there do not count.
A primary also sends that notice after each removal, and says in it whether the round is set aside, which spares nothing.

Moving the date itself would have been simpler, and wrong. A spared row may be long past its `ttl`, and go as soon as the round is lost. Its update would then pass for one that lost an ordinary race, and nobody would be told.

A step that has not reached the shard is judged as before.

**What it cost.** Two appended fields. A host that has waited for over a second gets one more small reply for each batch of removals.

**The simulator** demanded that a retried push be the same but for its dates and the like, and eight of its tests failed on the new field. It now leaves out `spared_through` and `made_since_ms` too, which decide only whether a push is refused. Someone else found the rule as strict about all that is applied.

**The tests.** `a_step_that_is_sent_again_answers_only_for_expiries_since_a_round_last_spared_its_rows` in `crates/cache/tests/cache/expiry.rs`, and
`a_host_that_waits_in_a_round_hears_at_once_that_a_removal_has_spared_its_rows` in `crates/replica/tests/rounds/retention.rs`.
