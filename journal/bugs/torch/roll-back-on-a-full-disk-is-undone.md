# A roll-back on a full disk was undone by the next restart

**Found by** a model that tested saves under faults.

**How it showed.** A job went back to its good save while the saves' disk was full. Its next restart resumed the bad one, and its next save removed the good one.

**Cause.** The mark that gives up the later save could not be written, and any such error was taken for a read-only folder.

**Fix.** The roll-back raises if a restart would still take a later save, unless the job may not write there. Repeating the call is safe. A roll-back to the latest save still needs no room.

**Cost.** Going back to an earlier save needs a store that works.

**Test.** `test_a_roll_back_that_cannot_give_up_later_saves_raises_unless_it_may_not_write`, in `tests/pytorch/test_whose_saves.py`.
