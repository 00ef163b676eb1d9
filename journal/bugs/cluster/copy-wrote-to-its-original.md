# A trainer of a copied cluster changed the original's rows

**Found by** a model that tested 0.5.

**How it showed.** A copy was started from snapshots, as the deployment guide says. A program connected to its coordinator before its servers were up. The original's servers acknowledged that program's `delete` and `update`.

**Cause.** The copied map has the original's id and addresses until the copy's own servers have reported.

**Fix.** A coordinator's routes carry checksums of the `--coordinator` lists of the servers that have joined it. A caller shows those when it dials a server, which hangs up unless its own list shares an entry. The same rule already kept marks from a copy's witnesses.

We first thought of giving no routes until the map is confirmed. That leaves the shards of servers that start late, whose old addresses stay in the routes. Leaving those addresses out would take shards from running trainers whenever a coordinator restarts during a partition.

**Cost.** A new trainer needs a coordinator that some server has joined since it started. A copy whose coordinators have the original's very names is not told apart.

**Test.** `tests/cluster/test_callers_of_a_copy.py`.

**What its tester found.** Once all servers had moved to a new coordinator, they hung up on a trainer that named both and still watched the old one. A host on which a server hangs up now asks all of its coordinators. The same file tests that.
