# An exit cut a background save short

**Found by** a model that tested saves.

**How it showed.** `sys.exit(0)` inside `with embank.local()` left no save, and status 0.

**Cause.** Only a close without an exception waited for the save.

**Fix.** Every close waits, except after Ctrl-C. After any other exception it first closes its jobs, since a grace period may be too short for the save.

**Cost.** A failing job ends only after its save.

**Test.** `tests/pytorch/test_end_of_a_background_save.py`: `test_every_way_of_ending_waits_for_it`.
