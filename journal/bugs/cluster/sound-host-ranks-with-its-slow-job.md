# A sound host drew lots with its own job's slow readers

**Found by** a model that repeated new tests on a busy machine.

**How it showed.** The test below timed out in 2 of 24 runs. In a traced run that passed, its quick reader was refused for the first 4 s. No run that failed was traced, so those may have had another cause.

**Cause.** [A slow job's rank](slow-readers-hold-up-other-jobs.md) held for each of its connections that had yet to take a reply. To show that it was quick, one had to win room against the whole crowd.

**Fix.** A slow job's reply of up to a 64th of the pool ranks as untried.

**Cost.** Such replies now draw lots with another job's first large read.

**Test.** `a_crowd_of_slow_readers_that_come_back_leaves_room_for_a_quick_one`, unchanged. It then passed 48 of 48 runs, typically in 6 s against 10 before. No test fails every time without the fix.
