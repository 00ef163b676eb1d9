# A host that had not stepped a table saved after a load had shut its job out

**How it showed.** Found by an independent tester of [the fix for such a host's steps](idle-host-writes-over-a-load.md). Another host of a declared job had trained the table, and a stranger then loaded it.
The idle host's `save` paired the job's dense weights with the loaded rows, with no error.

**The cause.** A save asked only about tables for which this host had had a gradient.

**The fix.** It also asks about the others that a step has dated, and raises `Conflict` if one was loaded since and has ever been trained. A table that nobody has trained is saved as before.

**What it cost.** One more call for each such table in a save. A host cannot tell who trained the table, so an earlier run counts too.

**The test.** `test_no_host_saves_after_a_load_of_a_table_that_one_of_them_has_trained` in `tests/pytorch/test_shutting_out.py`.
