# `examples/train.py` resumed with other bits on four ranks

**Found by** a model that tested saves under faults.

**How it showed.** After a kill and a roll-back, its weights differed from a calm run's.

**Cause.** DDP rearranges its buckets after its first step, which changes the order of a sum over three or more ranks. The guide gives the option that stops this, but the example lacked it, and its test had two ranks.

**Fix.** With `--checkpoints` on three or more ranks, it passes `find_unused_parameters=True`.

**Cost.** DDP then walks the graph, and makes one more small all-reduce, in each step. Not measured.

**Test.** `test_hosts_that_are_killed_in_saves_and_in_a_resume_end_with_a_calm_runs_bits[3]`, in `tests/pytorch/test_examples.py`.
