# `total += loss` kept every step's rows

**How it showed.** Found by a model that tested the PyTorch layer. A trainer grew by 1,011 MB in 100 steps. It now grows by 2.

**The cause.** The lookups' autograd node held its rows and ids as attributes, which `backward()` does not free.

**The fix.** A pass without `retain_graph` releases the calls that it has served, and the whole node once no output awaits a pass.

**What it cost.** A second pass through a lookup needs `retain_graph=True`, as in PyTorch.

**The test.** `test_a_kept_loss_keeps_no_rows` in `tests/pytorch/scenarios/test_graphs_and_hosts.py`.
