# After an upgrade on a full disk, the map could not grow

**Found by** a model that tested [the padded map](map-cannot-grow-beside-a-writer.md), which caused it.

**How it showed.** On a folder of 0.3 whose disk had filled, new tables and then failovers failed with `No space left on device`.

**The cause.** That folder has one spare, and there was no room for a second. The map was padded to the spare's whole size, so every other write had to fit the small old file.

**The fix.** A spare that is larger than the next to be used gives that one half of the difference. The next spare grows first, by as many blocks as the disk has. Two equal spares are still never cut.

**What it cost.** Such a folder's map can grow by about 30 KiB, as in 0.3. A program that keeps writing can take that room, until the disk has once had enough for both spares.

**The test.** `test_a_map_with_one_spare_grows_on_a_full_disk` in `tests/cluster/test_full_shared_disk.py`, seen failing without the fix.
