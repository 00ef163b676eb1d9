# `regroup` could never deliver a step that had raised

**Found by** a model that tested changes of members.

**How it showed.** It raised `HostMissing` on every repeat, and the trainer's peer timed out.

**Cause.** A trainer gets one step after its host has left the rounds, and this one had used it unawares.

**Fix.** A trainer that leaves the rounds itself gets that step anew.

**Cost.** None.

**Test.** `test_a_regroup_delivers_the_step_that_raised` in `tests/jobs/test_members.py`.
