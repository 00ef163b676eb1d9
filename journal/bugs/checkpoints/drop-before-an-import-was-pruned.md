# The checkpoint before a second drop and import was pruned

**Found by** a model that tested the fixes of prunes.

**How it showed.** A table was dropped and imported anew twice in a day. `--keep 2` then removed the last checkpoint of its trained rows, in silence.

**Cause.** A checkpoint guessed from `is_imported` that the table had been overwritten, as by an hourly import, and those share one hold a day.

**Fix.** The swap records what it replaced, in `TableInfo::imported_over`. Only an unbroken line of imports or restores over live tables shares a hold.

**Cost.** One optional field in the catalog. Older catalogs lack it, which can only add a hold.

**Test.** `tests/checkpoints/test_holds.py`: `test_it_stays_whatever_makes_the_table_anew`.
