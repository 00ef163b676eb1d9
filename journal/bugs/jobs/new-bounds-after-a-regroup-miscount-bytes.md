# New bounds after a solo job's regroup broke the cache's count of bytes

**Found by** a model that ran the audit on this release's fixes, in seed 320030. 0.3 has it too.

**How it showed.** A solo job regrouped, and a table's `staleness` then changed while rows were in use. With overflow checks the cache panicked, and `close` raised `UpdatesLost`. With wider rows, an empty cache went on counting bytes against its budget.

**Cause.** A row costs another number of bytes in rounds than in a solo job. A regroup kept the table's first cost, but new bounds worked it out again. So rows were added at one cost and freed at another.

**Fix.** Both changes go through `Table::revised`, which keeps the cost. A lane's directory learns it once, with the handle, and has no way to change it. Setting the new cost at the regroup would be wrong too, since rows can be in use across one.

**Cost.** None that is new: such a table keeps its solo cost, as it did until its bounds changed. That is at most 12 bytes a row too little, and otherwise too much.

**Test.** `test_new_bounds_after_a_solo_job_has_regrouped_keep_the_caches_count_of_bytes`, in `tests/jobs/test_members.py`.
