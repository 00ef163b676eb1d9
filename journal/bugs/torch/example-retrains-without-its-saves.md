# Without its saves, the example trained all days again and published that

**Found by** a review of 0.5.

**How it showed.** The job restarted where its folder was not mounted. It paired new dense weights with the trained rows, trained every sample a second time, and published the result.

**Cause.** It took a resume that found no save for a first start, without a look at the table.

**Fix.** It stops if the table has taken any step, unless it is given `--accept-trained-rows`.

**Cost.** A new job with `--checkpoints` on a trained table needs that flag.

**Test.** `test_a_job_that_has_lost_its_saves_does_not_begin_again_on_its_rows` in `tests/pytorch/test_daily.py`.
