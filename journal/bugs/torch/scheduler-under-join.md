# A scheduler inside `Join` hung the second epoch

**How it showed.** Found by a model that tested the PyTorch layer. One host hung, and the other was told to call `step()` equally often.

**The cause.** Ranks that run out miss their scheduler's steps. A shard refuses only the later of two parts whose rates differ.

**The fix.** Each later `Join` compares the ranks' scheduled rates, and raises on all. Rates that part only in the middle of an epoch, as under `StepLR`, still meet the shard's refusal.

**What it cost.** One gather for each `Join`.

**The test.** `test_a_scheduler_under_join` in `tests/pytorch/scenarios/test_graphs_and_hosts.py`.
