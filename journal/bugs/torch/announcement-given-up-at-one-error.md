# A restart gave up its announcement at one error, and one missing table hid all moments

**Found by** a review of 0.5.

**How it showed.** By reading. After one `FileError`, a woken job's save went unquestioned. And if one table was gone, a state dict named no moment for any.

**Cause.** Both errors were swallowed.

**Fix.** A later step writes the announcement, and the tables that exist are asked again.

**Cost.** While the folder fails, the retries take 2% of the time.

**Test.** `test_an_announcement_that_the_folder_has_refused_is_made_in_a_later_step` in `tests/pytorch/test_woken_jobs.py`, and `test_a_table_that_has_gone_leaves_the_others_their_moments`.
