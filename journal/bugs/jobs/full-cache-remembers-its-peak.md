# A full cache gave other bits after a resume

**Found by** the simulator's `windows` seed 930000098. It was not repeated on real processes.

**How it showed.** A job that had resumed from a save was served a row that differed in its fourth digit from that of the job that went on. Both runs counted every update once.

**Cause.** A cache's room allows for the slots that are left over from the most rows that it ever kept. That peak outlived a drain, while a resumed job begins with a new cache.
The job that went on had once kept nine rows of a shard, and the other only eight. So only the first lacked room for a ninth, and pushed it early. The rule is not particular to windows, and `6778d184` has it too.

**Fix.** A drain forgets the peak. So a job that drains between many narrow rows and few wide ones may exceed its cache by up to 96 bytes for each of the narrow ones.

**Test.** `the_seed_in_which_a_full_cache_kept_other_rows_after_a_resume_passes` in `testing/sim/tests/sim/windows.rs`.
