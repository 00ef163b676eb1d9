# Ranks that restored everything at once failed

**Found by** a model that tested restores by hidden twin.

**How it showed.** Of four ranks that called `restore(url, overwrite=True)` at once, some raised `Conflict`.

**Cause.** A restore that was overtaken waited for its successor only if it had named its tables.

**Fix.** It always waits. One of all tables succeeds if the same rows are in place and a new history has begun.

**Cost.** None.

**Test.** `test_ranks_that_restore_everything_at_once_all_succeed`, in `tests/checkpoints/test_all_or_nothing.py`.
