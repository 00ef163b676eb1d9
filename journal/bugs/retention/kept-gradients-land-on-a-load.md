# Kept gradients landed on loaded rows

**Found by** a model that tested loads and resets.

**How it showed.** After a bad batch was undone, a gradient of zero moved 100 of 100 rare rows by a full step.

**Cause.** A fence left the table's candidates alone.

**Fix.** A load or reset makes every older candidate count as never seen, also in snapshots and in entries that are logged behind the fence.

**Cost.** Counts towards `min_count` start again. The next checkpoint of such a table is a full one.

**Test.** `test_no_candidate_keeps_a_gradient_from_before` in `tests/client/test_generations.py`.
