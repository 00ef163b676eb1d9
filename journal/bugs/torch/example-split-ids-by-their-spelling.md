# The example gave an id another row for each way of storing it

**Found by** a review of 0.5.

**How it showed.** A campaign was `1007` on one day and `1007.0` on the next, on which pandas had a gap to write. It also had a third row as a number in Parquet, and Hive's `\N` was an id.

**Cause.** Text was hashed as it stood, and numbers were not hashed.

**Fix.** Each id has one spelling, which is hashed. Numbers moved and text stayed, since Criteo's own hexadecimal ids are often all digits. A job that 0.5 began is refused the first day that has an id whose row has moved, unless it is given `--accept-new-ids`.

**Test.** `test_and_however_text_spells_it` in `tests/pytorch/test_clicks.py`, and `test_a_job_of_release_0_5_is_refused_a_day_whose_ids_have_moved` in `test_days.py`.
