# An import kept the other tables from being saved

Found by an independent check of the promises, with drill 210501. [The guard for restores](timer-pruned-what-was-being-restored.md) caused it.

**How it showed.** One user dropped a table and imported it again. Another's checkpoint was refused meanwhile, since it would lack a table that was being loaded.

**The cause.** An import and a restore look the same in the catalog.

**The fix.** A checkpoint is refused only if the URL's holds show that this cluster is restoring that table, or all. Otherwise it goes on, warns, and holds the checkpoint before it for a day. The drill is unchanged.

**What it cost.** Beside a restore of several named tables, or one that may not write, the latest checkpoint may lack those tables. To repeat such a restore, name the checkpoint.

**The test.** `test_an_import_after_a_drop_...` in `tests/checkpoints/test_timer_beside_a_restore.py`.
