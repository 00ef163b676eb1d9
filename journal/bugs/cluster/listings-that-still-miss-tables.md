# `tables()` still misses tables in two cases

**Open. Found by** a model that tested the listing of tables.

**How it shows.** A coordinator that is cut off from etcd answers from its old map for a few seconds after the other coordinator dies. Under a lost map, a pair of servers that was paused while a table was made vouches for its own old copy. 0.3 has both.

**Cause.** By reading, one serving shard is taken as proof that the copy is the latest.

**Tried.** [Two earlier fixes](more-listings-of-a-doubtful-map.md) closed the other cases. These came too late for a third.

**Test.** `coordinator_without_etcd_lists_an_old_map.py` and `lost_map_is_listed_from_a_pair_that_was_away.py` in `tests/known_issues/cases`, expected to fail.
