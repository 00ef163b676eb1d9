# `tables()` still missed tables in two cases

**Found by** a model that tested the listing of tables.

**How it shows.** A coordinator that is cut off from etcd answers from its old map for a few seconds after the other coordinator dies. Under a lost map, a pair of servers that was paused while a table was made vouches for its own old copy. 0.3 has both.

**Cause.** By reading, one serving shard is taken as proof that the copy is the latest.

**Tried.** [Two earlier fixes](more-listings-of-a-doubtful-map.md) let servers vouch for a coordinator's copy. No set of servers can, since they may all have missed the last change.

**Fix.** A copy can show that a table exists, and never that one does not. `tables()` is now one call, which a coordinator answers only from a map that it has just read from the store. `convert` asks for its tables by name, so trainers still restart without etcd. The vouching is gone.

**Tests.** `test_a_coordinator_that_has_lost_etcd_lists_no_tables` and `test_the_servers_copy_of_a_lost_map_shows_that_a_table_exists_and_never_that_one_does_not`.
