# A joining replica's first save was refused

**Found by** a model that tested this release's fixes.

**How it showed.** A torchft replica resumed, saved at once, and got `Conflict` without any fault.

**Cause.** The running job had saved in between. A replica learns its job's terms only by healing, so it took that save for a successor's.

**Fix.** Such a save holds no training, so it counts as made and replaced. Nor does it abandon a save that began after it.

**Cost.** A stalled restart that does have a successor learns so only at its next save.

**Test.** `test_a_joining_replicas_first_save_gives_way_to_the_running_jobs`, in `tests/pytorch/test_successors_with_members.py`.
