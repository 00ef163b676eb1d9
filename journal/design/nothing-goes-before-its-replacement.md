# Storage deletes nothing before its replacement is durable

## The problem

Four open bugs had one shape: something was deleted, or could not be used, because the code guessed what another file or server had.

- A nearly full disk deleted a damaged copy, on the guess that the primary's was sound.
- An extent could go before its removed rows had tombstones. So a salvage of a damaged log [invented values](../bugs/storage/salvage-invents-values.md), and then had to distrust every table that had lost a row, which is every table with a `ttl`.
- `salvage --with` stopped at a damaged record right before a failover, since it guessed that record's epoch.
- A copy with a damaged log became an orphan after any accepted loss, however old, since nobody had read its epoch.

Nothing here was timed. The options were weighed by reading, unless a test is named.

## Old copies

| Option | Verdict |
|---|---|
| Never give one up early | No. A disk with room for one copy would leave the shard on one copy for good |
| Hold the backup's log back until the primary has read its rows | No. Commits wait for that log, so writes would stop for as long as the reading takes |
| **Keep it, pause the copy, and ask the primary to proofread** | Built. The request and its answer already existed, for [mending](two-damaged-copies.md). The pause is only a withheld acknowledgement |

The room counts as needed when the disk is nearly full and could not take the old copies once more, with a flush's worth of log. The old test, under twice the reserve, gave up 180 MB with 1.8 GB free.
The first version left the log out, and so kept a small copy on a disk with 12 MB to spare, which `test_a_stale_backups_old_rows_go_before_its_disk_is_full` caught.

The disk's thread used to decide when an old copy goes. Now that one is kept even on a full disk, that thread may itself be waiting for room, so each old copy has a thread of its own.

One wrong guess was to demand, as mending does, that the primary had been heard from lately. A learner with a full disk ignores appends, and would never have heard it. The answer itself is fresh enough.

## Tombstones

| Option | Verdict |
|---|---|
| Keep an extent until the next flush has written its tombstones | No. Under a `ttl` every extent has lost a row, so no compaction would free anything |
| Write the lasting tombstones before each manifest | No. Each small extent of them counts as a 1,024th of the rows, and 32 of them start a compaction of all older extents. A flush has up to 256 manifests |
| Put them in the manifest | No. Millions would be written again with each extent |
| **Write copies early, in extents that go after the next flush** | Built. A restart ignores them, so no served row depends on them |

Each removed id is now written twice, and a manifest that frees something takes one more file and sync if rows were removed since the last.

The end of a flush needs them as much as a compaction does: a row that is removed before the flush reaches it is not written, and its log goes.

**A full disk is the one exception.** It neither writes nor keeps such tombstones. Keeping them failed `a_removal_leads_back_to_writes_however_the_disk_filled_and_however_often`, where a removal must give room back before anything else is written.
That needed no new mechanism: the manifest already said, for each table, how far a salvage may trust it, which older folders need anyway.

**What failed.** The first version kept a flush's tombstones until the flush ended, and still counted them as a reason to compact. Compactions go first, so the flush never ended, and two tests hung.

**A test was wrong.** The one that salvages two copies meant to lose only blocks of rows, but told the kinds apart by a byte that all blocks share. It passed by luck, until the new blocks shifted its random choices.

## One reader

The restart and the salvage now share `SoundLog::read`, which is told what to do at damage. Their replays stay apart, since a salvage merges several copies' blocks in any order, and a restart leaves rows on disk.
So the simulator salvages a server's disk at every start, and demands the state that a real replica reaches from the same files. It found no difference, and catches a planted one.

The design expected that check to expose the stop at a failover. It cannot, because that takes damage and two copies. The fix was to be told:

| Option | Verdict |
|---|---|
| Trust the damaged record's header if the next record's chain confirms it | No. It fails if the damage is in that header, or takes a page |
| Begin a new log file in each epoch | No. It adds syncs to every failover, and needs room |
| **Each record says by how much the epoch rose** | Built, in the upper half of the epoch's field. Older logs have 0 there, which means the old guess |

A file's first record repeats the salt of its header, so the reader now also gets past a damaged header. A file that was a spare still has older records, which pass their checks, so they count only if they follow the files before.

With that reader, a server that finds its log damaged learns which epoch it had reached. If that began after the last accepted loss, the files have nothing that the loss gave up, and are no orphan.
A copy from before the loss still becomes one, rightly: nobody can show where its log ended.

## Two damaged copies

A footer with each block's ids would let two damaged copies mend each other after a restart, for about 5% more disk. It was not built, since its mistakes would be wrong rows and a third holder covers the case.
The guarantees state the limit, and `tests/cluster/test_two_damaged_copies.py` checks each part of it.

## The attack

A model that had not written it attacked this on real processes. It found no loss and no wrong answer, and two faults of the pause.

**What held.**

- Updates, deletions and re-creations of 60,000 rows, compared with a model after each of 14 kills of the whole cluster. One run had a memory budget of 24 MiB. Both began on a folder that 0.4 had left by a kill, and had a backup rebuilt midway.
  Each time the folder was also salvaged, once as it was and twice with a random bit of its log or a log's header flipped. No row ever had a value that it had never had.
- Tables with `min_count`, `max_rows`, a `ttl` and `int16` rows, and an empty one, through three kills with spills. The restart, the salvage of the undamaged folder and the import of that salvage agreed bit for bit.
- The drill and the tests of power cuts, and 20 further cuts of the whole cluster under load, with exact counts.
- Superseding a damaged copy on a disk with no byte free, with and without the room that a server holds, and after a kill between the new folder and its log.

**What broke.** The primary's reads were slowed, so that a shard of 93 MB took as long to proofread as a large one. A trainer went on writing, and the disk with the old copy had 130 MB free.

| Fault | Before | Now |
|---|---|---|
| The proofreading began only when the disk was nearly full. The pause stops the copy but not the log, so a backup's disk filled, and the trainer got `UpdatesLost` | It began about 8 s into the rebuild, and the disk was full a second later | It begins as soon as the disk could not take the old copy once more. One of 6 s ended in time, and no write was refused |
| A full learner gives up its unfinished copy and its log. That ended the need for room, and with it the proofreading, which then began anew. So a third holder was never rebuilt while training went on | The need came and went every 10 to 20 s, and a proofreading of 100 s had not ended when the run did, after 150 s | A request lasts until the old copy goes. One of 35 s freed the room after 41 s |

An answer may now be minutes old when the room is needed, so the primary must also have said lately that it has its rows. A learner with a full disk now hears that too.

**What remains.** If the log fills a backup's disk before the primary has read its rows, writes are refused until it has. The only other choice is to delete the old copy unchecked. The runbook says so.

**The changed tests** are sound. The one of two copies never promised exact rows after lost tombstones, which the documentation rules out, and it still loses blocks of rows at random.
The one of short logs now takes two absent rows for equal. That hides nothing, since a salvage writes no absent row, and it has become stricter: with room on the disk, no table may be unverified.
