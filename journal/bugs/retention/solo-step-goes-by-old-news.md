# A solo step went by the age of its news, and did not renew it

**Found by** a model that tested this round's fixes of retention.

**How it showed.** A deleted row's values reached its id's next row for up to twice `max_read_delay`. And one step of 1.3 s changed the bits of an `int16` table under a decay.

**Cause.** A lookup of any row made old news count as fresh. Without fresh news a step pushed its gradients, which rounds, in place of stepping its copies.

**Fix.** Only the time of the news counts. A step whose news is too old asks for more, and waits up to a second for it.

**Cost.** Under a decay, Adam or a lossy Adagrad, up to one round trip for each shard and `max_read_delay`. A shard that takes over a second to answer can still change the rounding, as can an earlier read of news that is still unanswered.

**Test.** `test_a_lookup_of_another_row_does_not_prolong_a_deleted_rows_copy` in `tests/client/test_retention.py`, and `test_a_slow_step_changes_no_bit_of_a_solo_jobs_int16_rows` in `tests/jobs/test_pauses_in_training.py`.
