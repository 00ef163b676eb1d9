# Rows that stay on disk

**The problem.** A server refused writes once its rows filled its memory, though every saved row was on its disk already. Thirty billion rows of 64 floats took 19.6 TB of memory.
Everything that walked a table, from a flush to a sweep, relied on all rows lying still in their slots. [The design](#the-rules) says what was built.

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

## Figures

`make bench CASE=tier` at `7ba11c98`, once, on a quiet machine of 32 cores. Two servers of 2 GiB share one virtual disk, and each has 40 million `int16` rows, 18% of them in memory.

| | With the tier | In memory | Aim |
|---|--:|--:|---|
| Steps a second, with a model of 85 ms and 26,300 misses a second | 11.44 | 11.44 | 0.9 of it: met |
| Steps a second with no model | 5.4 | 54.5 | |
| Reads a second then | 132,000 | | 128 plain readers got 109,000, while the table's files were being deleted |
| A server's peak memory, GiB | 1.98 | 7.29 | Within the budget: met |
| Reads for a miss | 0.94 to 0.98 | | 1.1: met |
| CPU for a miss, us | 19 to 20 | | 10: **missed** |
| Counted bytes for a row on disk | 16.8 | | 16: **missed** |
| Reading one server's extents in order, s | 4.5 | | |
| Evicting a 16th of the rows under load, s | 4.5 | | Three times that: met |
| A rebuild under load, s | 18.0 | | **Missed.** The same disk also takes the new copy |
| A checkpoint under load, s | 82 | | **Missed.** It rests 11 times as long as it works, and its 12 GB passed through one caller |
| Peak memory through those, and in a restart of 26 s, GiB | 2.07, 2.29 | | **Missed,** though within the half GiB that a budget under 8 GiB is let off |

- **A table that fits** ran at 215,000 to 229,000 samples a second, against 199,000 to 224,000 at `81f8c389`, in three alternating runs of 6 s. It starts no reading thread.
- **The 16.8 bytes** include free slots and the index's spare chunks, and leave out the pages' checksums. Halving the first and dropping the second gave 14.5 with 1.5 million rows. The large run was not repeated.
- **Rows written for a miss** were 1.0 there, with no compaction due yet. With 1.5 million rows and two minutes on a busy machine, which reaches the limit on garbage, they were 1.22, against an aim of 1.3.
- **The CPU of a miss** has no single cause. In a profile on a busy machine the three largest items, a quarter of the server's time, were the kernel's switches and locks, and no function of ours took 2%.
  One reading thread for all of a server's shards would make larger batches, and has not been tried.

The simulator ran 5,800 seeds of the mode `tier`, at about 1.5 s each, against an aim of 50,000. None gave a wrong row, and the 5,000 since the fix below all passed.

## Wrong guesses

- The rows were taken to be the last bytes of an encoded block. They are not, and every simulated run failed. Their offset now comes from the decoded view.
- A primary with an unreadable row kept its rows while its backup had none, and waited for ever beside a retired copy that could have caught up. One seed in 800 found that. It now tells the coordinators, who pair it with a server that has rows.
- Vacated slots and chunks made ready ahead counted as memory that a server needs. With a budget of 8 MB, a server reported itself full after a restart.
- A planted bug that ignored recent use delayed no peek, because a peek asks for its rows again as it arrives. What protects it is that early fetch, so the bug is planted there.
- A walk's marks were at first a plain bitmap. Each delta of a large table would have filled megabytes under the shard's lock.

## The rules

The index keeps only a 32-bit **tag** of each id, with a slot in memory or else an address on disk. Three rules make that safe.

- **Fetch, then run.** A read is answered, and an entry is logged or applied, only once no cold row has the tag of any of its ids.
  So no cold row can pass for a new one (`shard/src/tier`).
- **A row takes its marks along.** A walk over a table has a bit for each row that it has yet to visit, which moves with the row.
  So flushes, copies and checkpoints see each row once, and hold nothing in place (`store/src/memory/walk.rs`).
- **A block is read from memory until the disk has it.** So reads go on while the disk is full (`store/src/fetch`).

Announced ids are fetched two steps ahead. Once only `--min-in-memory` of the rows fit, writes are refused as `Full`.
