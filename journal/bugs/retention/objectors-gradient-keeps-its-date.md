# An objector's gradient keeps its date

**Found by** a model that tested the latest fixes. Release 0.3 gives no such warning.

**How it showed.** Under `in_backward`, one of two ranks had a NaN, and the batch was skipped. After a drain and a pause beyond the `ttl`, both were warned that fresh updates were late. No loss was seen.

**Cause.** By reading: an objection hands over no table, so the cache keeps their dates. `_note_push` clears `is_dated` all the same, so nothing takes them back.

**Fix.** None was tried, for lack of time.

**Test.** `tests/known_issues/cases/torch/objectors_gradient_keeps_its_date.py`, which is expected to fail.
