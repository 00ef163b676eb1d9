# One bad block put all rows of a shard's only copy out of reach

**How it showed.** With one bit flipped in an extent of a lone server, a restart left the shard `lost`. Accepting the loss kept the files as an orphan, but the recipe for an orphan needs sound ones.
Before the tier, a scrub repaired such an extent from memory. A cold row has no such repair.

| Option | Verdict |
|---|---|
| Serve the other rows after the restart | No. Only the bad block says which ids it held, so those would pass for older copies or for new rows. It needs a list of ids elsewhere, and so a new format |
| Have `accept-loss` keep all but the bad block | No. Rows that nobody can name would go back in time in a live table |
| **`embank salvage`, offline** | Built. It loads the sound blocks as a restart does, replays the log, and writes files for `embank import`. No server runs any of it |

A bad block costs its megabyte of rows, a bad header its extent, and a bad log the updates since the last flush. A bad manifest still costs all.
The shard's outage stays a known issue. `tests/cluster/test_salvage.py` compares every row that comes out.
