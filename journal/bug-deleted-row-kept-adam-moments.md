# A removed row's Adam moments came back

**How it showed.** A row was deleted while a worker held two steps of it, with gradients of zero. The new row then went on moving as the deleted data had pushed it.

**The cause.** Adam's held steps travel as a move and the whole new state. Nothing said which life of the row they were worked out from.

**The fix.** The push names the version of the copy that the steps began from. If the shard's row is of a later generation, and has taken another number of steps than that copy had,
the copy was of a removed row. Its move is applied, since the steps were acknowledged, and its state is not. A later generation alone would not do,
because a copy of an id that had no row yet may be older than some other row's removal. Older logs name no versions, and replay as before.

The rule misses a row that is removed before its first push is acknowledged, and a new row to which others have given exactly as many steps as the copy had.

**What it cost.** Eight bytes for each row that carries Adam's state.

**The test.** `test_adams_moments_go_with_a_deleted_row_and_with_no_other` in `tests/cache/test_local_steps.py`.
