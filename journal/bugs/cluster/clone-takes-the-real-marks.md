# A clone takes the real cluster's marks

Found by an independent tester. It came with [the fix for a witness at a new address](a-moved-witness-got-no-marks.md), which stays, since the loss that it reports is worse than this outage.

**How it shows.** All folders of a running cluster are copied, and that cluster trains on. The copy's servers start at other addresses, 13 s before its coordinator. All of its shards are `lost`. No row is wrong, and the real cluster is unharmed.

**The cause.** A server with no map asks for its marks at the addresses of its saved map (`node/src/server/witness.rs`). The real primaries answer, since a clone has the ids of a witness that has moved.

**What was considered.** Neither was built.

- Answer only if the real witness is not at the map's address. Marks are not acknowledged, so another process at that address would pass for it, and a moved witness would go without.
- Answer only while no leading coordinator is heard. But one may be heard and yet store nothing.

Either could hide old disks to spare a copy of a cluster, which no document offers.

**The fix.** A copy must have other coordinators, or its servers would join the real cluster. So the request names the asker's `--coordinator` list, and a primary answers only if it shares an entry with its own. Otherwise it logs a warning.
The cost: a moved witness whose list is spelt differently gets no marks until the map has its address.

**The test.** `tests/cluster/test_clones.py`.
