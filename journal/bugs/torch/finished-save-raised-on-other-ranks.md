# A finished background save raised on other ranks

**Found by** a model that tested saves.

**How it showed.** Without `torchrun`, `result()` raised `DistNetworkError` on a rank that asked after the first had exited.

**Cause.** The outcome was only in the group's store, which ended with the first rank.

**Fix.** The other ranks fetch it on a thread and say so. The first rank's process stays until all have, for at most 10 s after the save.

**Cost.** Each rank asks the store twice a second during a background save.

**Test.** `tests/pytorch/test_end_of_a_background_save.py`: `test_a_rank_gets_the_result_after_the_first_has_exited`.
