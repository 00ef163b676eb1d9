# A coordinator on an old map admitted a revoked token

**Found by** a review of 0.5.

**How it showed.** After a restart on a map from before the revocation, the token got the status until a server reported.

**Cause.** The coordinator took the stored map's list for the whole one.

**Fix.** It admits no signed token until it has heard all holders of some shard, and none has a newer map. A confirmed revocation is known to every shard's primary. A node also never takes an id off its list.

The first try waited until the map was *confirmed*. That never happens while the store has gone back in time and the servers have restarted, so it locked all teams out until `rewrite-map`. The test caught that.

**Cost.** A coordinator that starts while all shards are down does not give a team even the status.

**Test.** `test_a_coordinator_on_an_old_map_admits_no_revoked_token` in `tests/cluster/test_ended_tokens.py`.
