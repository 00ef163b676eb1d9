# Updates from an iterator were dropped in silence

**Found by** a model that tested the cache and jobs.

**How it showed.** `update_many(zip(tables, ids, gradients))` and `job.step(generator)` returned, and no row changed.

**Cause.** Both went through their argument to find its tables, and gave the native module what was left. A read that was repeated after a restore had the same mistake, and returned no rows.

**Fix.** Each such call makes a list once, on entry, of its rates too.

**Cost.** One short list for each call.

**Test.** `tests/client/test_iterators.py`.
