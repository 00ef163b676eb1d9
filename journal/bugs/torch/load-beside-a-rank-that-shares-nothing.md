# `load_state_dict()` refused shared tables if another rank shared none

**How it showed.** Two ranks shared a table, and a third had only one of its own. After the optimizer was made, `load_state_dict()` raised `ValueError` on the first two.
It was a known issue, which the developers who fixed [loads on ranks with different tables](load-hangs-ranks-with-different-tables.md) had recorded.

**The cause.** The ranks met in collectives of the whole group, and the third never learnt that there was a meeting.

**The fix.** Only the ranks of the job meet, which are those that share a table. If they are not the whole group, they gather through its store (`SomeRanks` in `torch/ranks/_ranks.py`).
A process group for them would have to be made by all ranks of the world, and again after every save.

**What it cost.** Nothing where all ranks share a table. Elsewhere each rank sets a key and reads the others', a few times for each table. If a rank dies in the middle of a meeting, the others wait for the store's timeout.

**The tests.** The last two in `tests/pytorch/test_best_model.py`.
