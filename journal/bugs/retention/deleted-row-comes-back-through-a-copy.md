# A deleted row came back through its weight decay

**Found by** a model that tested retention.

**How it showed.** An update 5 s after the deletion made a row that held the deleted one times `-lr * decay`. By the code, Adam's momentum could come back likewise.

**Cause.** A solo host stepped its copy however old that was, and pushed the outcome.

**Fix.** Where a merged update depends on the copy, the host steps only a copy that is within the read bound, by news that was good within `max_read_delay`. Otherwise it pushes the plain gradient.

**Cost.** Under a decay, Adam or a lossy Adagrad, a solo host whose steps take longer than `max_read_delay` sends every gradient at once.

**Test.** `test_nothing_of_a_deleted_row_comes_back_through_a_copy` in `tests/client/test_retention.py`.
