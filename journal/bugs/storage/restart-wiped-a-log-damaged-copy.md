# A restart wiped the sound extents of a copy with a damaged log

**Found by** a model that tested storage faults.

**How it showed.** One holder had a bad block and the other a bad log record. After a restart of both, the second had lost all its extents, and 990 of 100,000 rows were gone though each had been sound on one disk. One bad log byte and the loss of the primary during the new copy cost the whole shard.

**The cause.** Only a copy that had rows was kept when its log began anew. One with a damaged log counts as empty, and was reset for a primary that had yet to meet its own damage. So was one with a damaged extent or manifest whose log was too old to catch up. A log that came from its first entry on replaced the files with no reset at all.

**The fix.** Every new beginning of a log now supersedes the files. Those that have a manifest or a damaged log become `former-N`, with no tip, so no accepted loss starts from them and any sets them aside. They never replace an earlier `former-N`. They go once the shard has two whole copies. A former copy is set aside before the unfinished one, so it gets the name `orphan-N`.

**What it cost.** The damaged files take room during the copy. Like any former copy they count as free, and go, or are not kept, on a nearly full disk: healing comes first there. That part has been fixed [since](../../design/nothing-goes-before-its-replacement.md). A shard whose loss was ever accepted kept them as an orphan, [which was a bug](old-loss-made-an-orphan-of-a-damaged-copy.md).

**Not tried.** A primary could offer no anchor until it has read its extents. That would cover the nearly full disk too, but delays every pair at a cold start, and does nothing for a primary that is lost in mid-copy.

**The test.** The first three in `tests/cluster/test_damaged_copies.py`, seen failing without the fix.
