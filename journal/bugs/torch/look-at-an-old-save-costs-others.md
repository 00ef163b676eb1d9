# A look at an old save cost the later ones

**Found by** a model that tested the fixes of whose rows a job may destroy.

**How it showed.** A job rolled back to its oldest save and then to its newest. Its next save removed all between, despite `keep=24`.

**Cause.** Only the last one's mark of abandonment was taken back, and a prune removed every marked save.

**Fix.** Returning to a save takes back the marks of those that led to it. Marked saves go first, and only beyond `keep`.

**Cost.** None.

**Test.** `test_a_look_at_an_old_save_costs_none_that_keep_has_room_for`, in `tests/pytorch/test_whose_saves.py`.
