# A finished background save kept the process group's store

**Found by** a model that tested the fixes of closes and exits.

**How it showed.** Ranks that destroyed their group after `result()`, and made another on the same port, crashed or hung.

**Cause.** A regression of `5ca070cb`: the threads that pass on the outcome held the old store for half a second longer.

**Fix.** Each rank lets go of the store before it has the outcome. So the first rank has it only once the others have read it.

**Cost.** Up to 0.1 s more for the first rank's `result()`, and 10 s if another rank is dead.

**Test.** `tests/pytorch/test_end_of_a_background_save.py`: `test_the_groups_store_is_let_go_with_the_result`.
