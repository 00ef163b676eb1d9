# A failed restore's hold made a later import pass for a restore

**How it showed.** Found by an independent tester of the clients. A restore was killed, and repeated with a later checkpoint. From then on a checkpoint was refused whenever a dropped table was being imported. Nothing was lost.

**The cause.** A restore that succeeded ended only the holds on its own checkpoint. And a hold that had expired still counted as a restore under way, until a prune removed it.

**The fix.** Expired holds do not count. A restore that succeeds turns its earlier tries' holds on other checkpoints into plain ones, which keep those for a day more.

**The test.** `test_an_import_after_a_drop_keeps_no_other_table_from_being_saved` in `tests/checkpoints/test_timer_beside_a_restore.py`.
