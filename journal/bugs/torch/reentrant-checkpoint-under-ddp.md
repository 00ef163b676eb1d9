# A table in a reentrant checkpoint ended DDP's second step

**How it showed.** Found by a model that tested the PyTorch layer. DDP said that a variable was marked ready twice.

**The cause.** The guess of a model's calls took in one that comes under `no_grad`. Its signal for DDP then hung on the shared node and on the recomputation's.

**The fix.** A watch that begins with gradients on does not learn such calls. A model that begins to checkpoint only after some steps can still meet DDP's error. A node for each table would end that, at the price of a Python node for each in every step.

**What it cost.** Calls under `no_grad` inside a training pass each fetch alone.

**The test.** `test_one_table_inside_a_reentrant_checkpoint_and_one_outside` in `tests/pytorch/scenarios/test_graphs_and_hosts.py`.
