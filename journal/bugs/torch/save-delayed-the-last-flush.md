# A background save delayed the last flush

**Found by** a model that tested the fixes of closes and exits.

**How it showed.** A trainer with no job, pre-empted during a slow save, was killed before it had delivered its cache.

**Cause.** A regression of `5ca070cb`: the close waited for the save first, and closed only jobs before that.

**Fix.** Every way of ending delivers all caches before it waits for a save, also Python's own wait for threads. Any loss is left for the close to raise.

**Cost.** If the cluster is down, such a close can take two timeouts.

**Test.** `tests/pytorch/test_end_of_a_background_save.py`: `test_the_cache_is_delivered_before_the_save_is_waited_for`.
