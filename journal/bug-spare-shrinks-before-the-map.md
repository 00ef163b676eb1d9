# A coordinator that is killed in a drop on a full disk may not start

Found by an independent tester of [the coordinator's spare file](bug-coordinator-had-no-room-to-start.md). It is open.

**How it shows.** On a full disk the coordinator is killed while it stores a map that is a block smaller, and another program takes that block. It then fails to start, with "No space left on device". Nothing is lost.

**The cause.** The spare is cut to the new map's length before the names are exchanged, and a starting coordinator writes the map in force once more.

**Left to try.** A starting coordinator could sync the map where it lies, if both halves are sound.

**The test.** `test_a_coordinator_starts_with_a_spare_that_was_cut_short` in `tests/cluster/test_full_shared_disk.py` is expected to fail. It makes the state that the kill leaves.
