# A full catalog could not be restored whole over tables with other settings

**Found by** a model that read the changed tests. Version 0.3 could do it.

**How it showed.** With about 4,000 tables whose optimizer, staleness and retention had all changed since the checkpoint, the restore raised `Full`.

**The cause.** The stored map had no room for the hidden tables. Each repeated its restore's token, in 27 bytes.

**The fix.** Only the first of a run stores it. Maps that repeat it are read as before.

**The test.** `a_full_catalog_can_be_restored_over_tables_with_other_settings`, which had been changed to expect the refusal.
