# A new program trained on an earlier run's rows

**Found by** a model that tested the PyTorch layer. It was a known issue of 0.3.

**How it showed.** A second experiment with the same module names went on from the first one's rows, and changed them, after a warning.

**Cause.** `convert` and `Rows` cannot know whether the program will resume, and nothing later checked that it had.

**Fix.** Without `if_exists`, both mark a table that has been trained and differs from the module's weights. A resume, a load, the client's own restore or `accept_current_rows()` takes the mark off. A step raises on all ranks while a table that is not frozen has one. So does a save, or a restart would resume from it. A torchft replica takes the marks of the one that heals it. A host of a declared job with terms, or a free-running one, may have come late, and passes.

**Cost.** A worker without a process group or job that converts after another's first step must pass `if_exists="keep"`. So must a restart after steps that no save came before. Rows that differ but were never trained still bring only the warning, since workers that start together may have different seeds. One more exchange among the ranks in each `convert` and `save`.

**Tests.** `tests/pytorch/test_earlier_runs.py`, and the last ones of `test_successors_with_members.py` and `with_torchrec/test_first_rows.py`.
