# A new primary said that blocks of a restore were loaded, and never logged them

**Found by** models that tested restores through failovers.

**How it showed.** The primary was killed during a relayed restore, while its backup was behind in applying the log. With `--min-updates` the restore succeeded with rows missing. Without it, the count failed and left the table closed.

**Cause.** A load leaves out the rows that the table has, and needs no entry if none is left. A new primary judged that by a state in which the restore's removals were yet to be applied.

**Fix.** `TransferRequest::Load` first commits an entry, as `Restore` and `Undo` do.

**Cost.** One more commit for each block of a relayed restore or an import. It was not measured.

**Test.** `only_the_primary_says_that_a_block_is_loaded_even_if_it_would_add_no_row`, in `crates/checkpoint/tests/old_routes.rs`, fails without the fix. Since [restores go by a twin](../../design/restore-by-twin.md), every block is logged, and the extra commit has gone. Both cases with real processes pass then. In one, the backup needed 72 MiB in place of 48, or the restore is refused for lack of room.
