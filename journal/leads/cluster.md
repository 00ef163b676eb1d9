# Leads about the cluster and the store

- One bad page in each copy, in different rows: [reproduced and fixed](../bugs/storage/two-damaged-copies.md).
- A revision that a restored etcd gives out again: [reproduced with a paused coordinator, and fixed](../bugs/cluster/paused-coordinator-misses-etcds-restore.md). Not run with a map that has a base.
- The scrub starts over at each restart: only read. No harm follows, since a restart checks every block as it loads it.
- Deleted bytes may outlast any number of compactions: true by reading. The guide now says so.
- Not tried: the leads that need a build of 0.2, slow cold reads, candidates that fill a server, and a restart's uncounted tombstones.

## Storage outages that stay

No fix was built for any of these. Each was worked through against the code.

| Outage | Design | Why it was left |
|---|---|---|
| One damaged block of an only copy | Skip the block | Only it says which ids it held, so those would pass for older rows or new ones |
| | Take only its table out of service | Nothing outside a block names its table. The log has that table's later updates, so it could not be trimmed until the table is dropped, and no copy could be made. A replica also cannot know that no better copy will come back |
| | Go on if the block held only garbage | The manifest would need a digest of the live rows. It does not help once one row is live |
| | A page of parity in each block | The most promising: it needs no partner. It changes the format and every write of an extent, and each fault test that flips one bit would have to do more damage |
| A drop with no byte free and no held room | Hold the room by writing bytes, where `fallocate` is missing | It does not help once `room` is deleted, which the test does. The drop must be logged before any extent may go |
| A writer wears the held room down | Write extents into the held file | No call hands blocks from one file to another, so the store would need its own allocator |
| A failed sync passes for damage | Cut whatever is unreadable at the log's end | It would also cut acknowledged entries that a bad sector has hit, in silence |
