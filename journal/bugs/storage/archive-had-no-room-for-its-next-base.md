# An archive with no room for its next base was never moved

**Found by** a review of 0.5.

**How it showed.** Each new base filled the archive's disk and was abandoned, every ten seconds, although an empty server could have taken it.

**The cause.** A server that had a base was taken to have room. So a dropped archive was recalled at once, and displaced its successor.

**The fix.** An archive needs the room for what is still to come of its next base. One that lacks it leaves by a learner, is recalled only if no other server could take its place, and a full copy that lacks it does not become an archive.

**The tests.** `an_archive_moves_for_good_if_the_rest_of_its_next_base_does_not_fit`, and the next one in `crates/placement/tests/decisions.rs`.

**What it cost.** One more number in each report.
