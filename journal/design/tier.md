# Rows that stay on disk

**The problem.** A server refused writes once its rows filled its memory, though every saved row was on its disk already. Thirty billion rows of 64 floats took 19.6 TB of memory.
Everything that walked a table, from a flush to a sweep, relied on all rows lying still in their slots. [The design](../../docs/internals/tier.md) says what was built.

## Choices

| Question | Chosen | Turned down, and why |
|---|---|---|
| How is a row's read checked? | A checksum for each 4 KiB page, in memory only. A restart reads every extent anyway. It costs a thousandth of the extents' size | A checksum beside each row on disk. It would read about a fifth of the bytes on a drive with small sectors, but changes the format, and older extents would have to be rewritten before a row could leave |
| How does a walk survive moving rows? | A bit for each row still to come, which moves with it | Holding extents and copying each row that moves past the walk. That needs a bound on the disk, another on memory, and a failure at each. The bits also let a table shrink during a walk, which deleted the saver's rule for leaving and re-entering a table, and the snapshot's list of rows saved early |
| When may a changed row leave? | At once: its block answers reads until it is written | After the write. That needs a list of rows on their way out, and compaction would have to bring cold rows into slots |
| What keeps a deleted extent from a read? | Nothing. The outcome counts only if the row is still at that address | Counting readers for each file |
| What pins a row until its round? | The hand's one lap for each fetch, which is enough for progress, and being recently used, which is enough for speed | Real pins. A round that waits for a dead host would hold its rows for ever |
| How does a restart find a row's older copies? | Newest first, with 8 bytes of id for each cold row | Oldest first, as before. Replacing a cold copy needs its id, its version and its last entry: 24 bytes for every copy, garbage included |
| A library such as RocksDB | No | It cannot run under the simulator, and a prototype wrote 2.4 to 3.1 times the bytes |
| On by default? | Yes, down to 2% of the rows in memory. `--min-in-memory 1` gives the old refusal | A slower job loses less than a refused update |
