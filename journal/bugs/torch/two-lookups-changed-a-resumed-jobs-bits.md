# A job that looks a table up twice in a step had other bits after a roll-back

Found by an independent tester of the clients.

**How it showed.** On two hosts, a converted model that calls `items(positive)` and `items(negative)` ended up to 0.002 from the job that had saved and gone on. No update was lost, and no event was counted.

**The cause.** A converted model learns where its ids lie in a batch, and then fetches all calls' rows at once. The job that went on knew that in its first step after the save. The resumed one did not, and made two lookups.

**The fix.** The model forgets what it has learnt when it first trains in a new job of several hosts (`python/embank/torch/modules/_guess.py`).

**What it cost.** The first step after each save waits for the tables in turn. A run that saves may end with other bits than under earlier builds.

**The test.** `test_a_job_that_rolls_back_has_the_bits_of_the_one_that_went_on[two calls]` in `tests/pytorch/test_rolling_back.py`.
