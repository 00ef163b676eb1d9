# A roll-back was refused under half the memory budget

**Found by** a model that tested restores by hidden twin.

**How it showed.** At 47% in `embank_least_memory_bytes` every roll-back raised `Full`, though the sizing guide allows half.

**Cause.** The check charged at least 24 bytes for a twin's row, where the live row took 20.

**Fix.** If a server needs less than the estimate for the tables to be replaced, the twins' estimate shrinks in the same ratio.

**Cost.** One more call to each shard, only where room is short.

**Test.** `test_a_server_at_just_under_half_of_its_budget_rolls_back`, in `tests/checkpoints/test_all_or_nothing.py`.
