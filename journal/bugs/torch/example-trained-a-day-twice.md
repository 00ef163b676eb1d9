# The example trained a day twice after a bad line, a rename or `gzip`

**Found by** a review of 0.5.

**How it showed.** A bad line stopped the job late in a day. The mended day was refused as changed, with the advice to rename it, which trained its start again. A finished day that was compressed, or had a link `latest`, was a new day too.

**Cause.** A day was only counted before its first step, and was known only by its name.

**Fix.** All ranks decode their shares of a day first, and add up a checksum of its samples. A day with a finished one's checksum is passed over, and so is a link to another entry of the folder. The advice is now to put the day back.

**Cost.** Each day is decoded twice. Days that 0.5 finished have no checksum of their samples, so they are still known only by name.

**Test.** `test_a_bad_line_at_the_end_of_a_day_is_refused_before_its_first_step`, `test_a_finished_day_is_not_trained_again_under_another_name` and `test_a_link_to_the_latest_day_is_no_day` in `tests/pytorch/test_days.py`.

**What its tester found.** A day that was named on the command line had no twin, an unfinished day was forgotten when it went, and a finished folder whose files were compressed was refused. All three now go by the checksum of the samples.
