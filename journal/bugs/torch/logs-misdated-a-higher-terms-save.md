# The logs misdated a higher term's save

**Found by** a model that tested the fixes of saves.

**How it showed.** A slow starter replaced a save made after it had joined, if no row was written in between or the cluster was paused as it joined. And since `a17b1ba1`, a restart with a lower term could never save on a cluster that was put back from a copy.

**Cause.** The logs' positions had to say whether a save was made since a program came. They stand still, may be unknown, and go back with a copy.

**Fix.** A program remembers the tokens of the saves that it finds when it resumes, and when it joins in a lower term than theirs. It yields to any other save of a higher term. One that has never resumed knows no folder, and still goes by the logs. **Open in part:** a save made between a starter's resume and its join is still replaced, as is one that the logs cannot date if the starter never resumes. See `tests/known_issues/cases/torch/slow_starter_replaces_a_later_save.py`, and [the rules that were weighed](../../design/who-owns-a-folder-of-saves.md).

**Cost.** Joining in a lower term than the folder's reads the folder once more, [for a limited time](joining-waited-for-the-store.md).

**Test.** In `tests/pytorch/test_order_of_savers.py`, the story "has done so with no step since", the two after it, and the file's last two tests.
