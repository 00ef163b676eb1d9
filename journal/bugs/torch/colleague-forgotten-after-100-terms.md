# After 100 terms, `resume` took a colleague for a rival

**Found by** a review of 0.5.

**How it showed.** One host of a declared job left, the other lived through 101 more terms, and the next restart raised `Conflict`.

**Cause.** A save noted only its last 100 seats, so the term that the two had shared dropped out.

**Fix.** It also notes each earlier seat whose term another program in the folder has.

**Cost.** None, but for those seats.

**Test.** `test_a_colleague_stays_one_however_many_terms_have_passed` in `tests/pytorch/test_successors.py`.
