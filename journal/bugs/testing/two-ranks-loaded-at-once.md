# Two ranks loaded at once, and one got a false `UpdatesLost`

**Open. Found by** `make stress`, in one run of `test_every_rank_is_refused_if_a_second_stage_does_not_say_which[a load-2]`.

**The cause** is in the product, and `6778d184` has it too. The ranks had dropped their optimizer, so each loaded by itself, but they still shared a cache. The later load overtook the earlier one, whose write was refused, as intended.
A push does not say whose updates it holds, so every trainer of the host was told of that refusal, and the later load raised it. The rows were right. Delays at those two points repeat it every time, on both builds.

**Not fixed.** Catching the error inside the load would miss a refusal that arrives after the load has returned. The refusal of an overwrite should go to its caller alone, which the lanes cannot tell today.

**The tests.** `ranks_load_at_once_without_an_optimizer.py` among the known issues forces that order. The test that met it is about `rows_state`, so its ranks now load in turn, and its assertions are the same.
Rank 1 is no longer its writer. A second reader suspected the same race in `test_a_new_model_that_loads_other_rows_starts_afresh`. Taking turns made that fail in 50 of 50 runs, because its dropped optimizer is still alive and its load is a collective. So it stays as it was.
