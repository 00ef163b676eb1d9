# A restart of torchft's lighthouse ended the job

**How it showed.** Found by a model that tested restarts. Hosts died of `ValueError`: they had been in that term already.

**The cause.** A term is a digest of the quorum's number and members, and a new lighthouse counts from 1 again.

**The fix.** All members of a repeated term have seen it before, so all fail its step. That makes the lighthouse raise the number. Putting the first step into the digest was rejected: it repeats too if nothing was committed in between.

**What it cost.** A failed step for each number that repeats.

**The test.** `test_a_job_outlives_a_lighthouse_whose_successor_repeats_its_quorums` in `tests/pytorch/test_torchft_newcomers.py`.
