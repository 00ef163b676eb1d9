# A gradient that was gone kept its date

**Found by** a model that tested [the fix for a job's second table](jobs-second-table-kept-no-date.md), which had caused part of it.

**How it showed.** In a job with two optimizers, one stepped and the other's gradient was discarded. That table's next gradient waited in `.grad` for 0.6 `ttl`, and its row expired under it, unreported. One such step, or a collection's feature with no ids in a batch, also held back all the host's tables: a row went after 19 s under a `ttl` of 10. After a pause, a fresh step was warned of as late. A step that a `GradScaler` skipped left its date too.

**Cause.** The cache keeps a table's date until that table is stepped or it hears of a discard, and the next gradient shares that date. A job passed no discard on while another table shared the date, even that of a finished step, or while any update was buffered. A step leaves out tables with no rows, and the layer took back only the dates of wholly empty banks, and only in a job.

**Fix.** The cache always hears when a table has no gradient left. The layer says so for every table of a gradient that is cleared, or used up without a push of that table, unless another module's gradient or a buffered update waits for it. A job first gives the tables that shared the date one of their own, and then passes it on.

**Not chosen.** A job could tell its cache of every table in every step, and share no dates. That is simpler, but takes a call to the agent for each module in each step.

**Cost.** Up to two calls to the cache in a step with an empty feature or a discarded gradient.

**Test.** `test_a_gradient_that_is_gone_leaves_no_date_for_the_next` and `test_expiry_waits_for_a_gradient_though_another_is_gone` in `tests/pytorch/test_expiry_before_a_step.py`.
