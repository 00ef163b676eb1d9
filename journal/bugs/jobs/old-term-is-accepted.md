# `regroup` accepted an earlier term

**Found by** a model that tested changes of members.

**How it showed.** After terms 1, 2 and 1, a thawed host of the first took a seat in the third.

**Cause.** The number was compared only with the present one.

**Fix.** A trainer remembers all of its job's terms. They need not rise.

**Cost.** A number for each term.

**Test.** `test_no_earlier_term_is_accepted_again` in `tests/jobs/test_members.py`.
