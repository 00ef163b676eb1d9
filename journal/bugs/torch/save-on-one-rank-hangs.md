# `if rank == 0: save(...)` hung

**Found by** a model that tested the known issues.

**How it showed.** The call, like `load_state_dict`, had not ended after eight times the client's timeout.

**Cause.** Rank 0 entered a collective, which only the process group's timeout ends.

**Fix.** In a job, rank 0 first waits in the group's store for any other rank, warns at the client's timeout, and raises 20 s later. The others still wait for rank 0, which may be evaluating. Without an optimizer there is no job, and the group's timeout holds.

**Cost.** If all other ranks can be later than the timeout, the call needs a barrier before it.

**Test.** `calls_on_the_first_rank_alone`, in `tests/pytorch/test_saves_of_several_ranks.py`.
