# A warm start made production's table the experiment's own

**Found by** a model that tested saves.

**How it showed.** An experiment began from production's save and kept its table frozen. The experiment's roll-back took that table from 45,192 updates to 22,596.

**Cause.** A resume copied the list of trained tables from any save into all later ones.

**Fix.** It passes only to saves at the same URL, and only for tables that are not frozen.

**Cost.** A job that has frozen its own table needs `trains` if the table has changed since the save.

**Test.** `test_a_warm_start_does_not_make_the_other_jobs_table_its_own`, in `tests/pytorch/test_whose_tables.py`.
