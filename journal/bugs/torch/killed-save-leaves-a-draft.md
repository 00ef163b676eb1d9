# A killed save left a draft for good

**Found by** a model that reviewed release 0.3.

**How it showed.** A kill while a save wrote one of its small files left a `.draft`, which no later save removed.

**Cause.** A prune knew only finished files.

**Fix.** A save with rows removes the drafts of lower numbers.

**Cost.** None.

**Test.** `test_the_drafts_of_a_killed_save_go`, in `tests/pytorch/test_whose_saves.py`.
