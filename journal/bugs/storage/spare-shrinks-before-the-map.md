# A coordinator that is killed in a drop on a full disk may not start

Found by an independent tester of [the coordinator's spare file](coordinator-had-no-room-to-start.md).

**How it shows.** On a full disk the coordinator is killed while it stores a map that is a block smaller, and another program takes that block. It then fails to start, with "No space left on device". Nothing is lost.

**The cause.** The spare is cut to the new map's length before the names are exchanged, and a starting coordinator writes the map in force once more.

**The fix.** If there is no room for that, it syncs the map where it lies. It then answers trainers as usual.

**What it cost.** Nothing. A change of the map that does not fit the spare still waits for room, as on any full disk where the map has to grow.

**The test.** `test_a_coordinator_starts_with_a_spare_that_was_cut_short` in `tests/cluster/test_full_shared_disk.py`. It makes the state that the kill leaves.
