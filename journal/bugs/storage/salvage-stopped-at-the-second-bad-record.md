# `salvage --with` stopped at the later of two bad log records

**Found by** a model that tested storage faults.

**How it showed.** Each log had one flipped bit, in different records. The rows got 10 of 24 updates, and the command said that some were missing. Also, the error for a damaged manifest did not name its folder.

**The cause.** Each log was cut at its own first damage before the two were joined.

**The fix.** The sound records after a gap are kept, in later files and in the same one, where their salted headers find them. They are used once the other log has reached them, and agrees on the epoch there. Damage before the last flush costs even a lone copy nothing now. An error in opening a folder names it.

**What it cost.** A damaged log file is searched once more, and a file with bad sectors is read to its end.

**The test.** `test_each_record_comes_from_the_log_that_has_it_sound` and `test_the_copy_with_a_damaged_manifest_is_named` in `tests/cluster/test_damaged_copies.py`, seen failing without the fix.
