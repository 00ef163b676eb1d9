# Two ranks loaded at once, and one got a false `UpdatesLost`

**Found by** `make stress`, in one run of `test_every_rank_is_refused_if_a_second_stage_does_not_say_which[a load-2]`.

**The cause** is in the product, and `6778d184` has it too. The ranks had dropped their optimizer, so each loaded by itself, but they still shared a cache. The later load overtook the earlier one, whose write was refused, as intended.
A push does not say whose updates it holds, so every trainer of the host was told of that refusal, and the later load raised it. The rows were right. Delays at those two points repeat it every time, on both builds.

**The fix.** The rows of an overwrite now carry their caller's rank as far as their receipt, and their loss is kept for that trainer alone. It also ends no job, since no step was lost.
Catching the error inside the load would have missed a refusal that arrives after the load has returned. Failing only the call would have missed one whose caller has timed out.

**The tests.** `tests/pytorch/test_loads_at_once.py` forces that order, and `a_refused_overwrite_is_told_to_its_caller_alone_and_ends_no_job` has it without sockets.
The test that met the bug had its ranks load in turn while it was open, and is now as it was before.
