# A save that had just been removed counted towards `keep`

**Found by** a model that tested saves.

**How it showed.** With `keep=2` one full save was left, when the prunes of a dense and a background save met.

**Cause.** A save whose manifest could not be read was taken for a full one.

**Fix.** Only a manifest that was read counts.

**Cost.** None.

**Test.** `test_a_save_that_vanishes_during_a_prune_does_not_count_as_kept`, in `tests/pytorch/test_whose_saves.py`.
