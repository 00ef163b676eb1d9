# An objector's gradient keeps its date

**Found by** a model that tested the latest fixes. Release 0.3 gives no such warning.

**How it showed.** Under `in_backward`, one of two ranks had a NaN, and the batch was skipped. After a drain and a pause beyond the `ttl`, both were warned that fresh updates were late. No loss was seen.

**Cause.** By reading: an objection hands over no table, so the cache keeps their dates. `_note_push` clears `is_dated` all the same, so nothing takes them back.

**Fix.** [A lookup now dates its gradient](../../design/a-lookup-dates-its-gradient.md). The first version of that had the same symptom for another reason: a void step has no tables, so the dates that other trainers had handed over stayed.

**Test.** `a_step_that_is_objected_to_leaves_no_date_for_the_next` in `crates/cache/tests/cache/expiry.rs`.
