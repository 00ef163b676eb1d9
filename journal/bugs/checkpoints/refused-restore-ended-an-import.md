# A refused restore ended an import

**Found by** a model that tested restores by hidden twin.

**How it showed.** A restore that was refused for a damaged file threw away all that a running import of its table had loaded.

**Cause.** It added its twins, which drops others' hidden tables, before it checked the files and the room.

**Fix.** Where it would end another load, it checks first, and counts that load's rows as gone.

**Cost.** Such a restore reads its files twice even if no live table has its names.

**Test.** `test_a_refused_restore_ends_no_import`, in `tests/checkpoints/test_all_or_nothing.py`.
