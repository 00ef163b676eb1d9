# `Saved.pop` hid a value that had no rank to go to

**Found by** a model that tested the PyTorch layer.

**How it showed.** With another number of ranks, `saved.pop("offset", 0)` gave 0, where `get` raises. So did `setdefault`.

**Cause.** A dictionary's own `pop` and `setdefault` never call `__missing__`.

**Fix.** Both ask `get` first.

**Cost.** None.

**Test.** `tests/pytorch/test_state_of_each_rank.py`.
