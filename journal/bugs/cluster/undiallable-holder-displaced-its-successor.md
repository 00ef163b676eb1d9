# A former holder that could not be dialled displaced its successor

**Found by** a review of 0.5.

**How it showed.** A former third holder ran, but could not be reached. It took the learner's place every 18 s, so no copy ended.

**The cause.** A former holder with rows displaces a learner that has none. It was given up after 8 s, and kept away for only 10.

**The fix.** One that the coordinator cannot dial displaces nobody. That does not cover a firewall between just that server and the primary.

**The test.** `a_former_third_holder_that_cannot_be_dialled_displaces_no_learner`.

**What it cost.** If only the coordinator cannot reach it, a copy is made that was not needed.
