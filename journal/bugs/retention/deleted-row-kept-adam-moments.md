# A removed row's Adam moments came back

**How it showed.** A row was deleted while a worker held two steps of it, with gradients of zero. The new row then went on moving as the deleted data had pushed it.

**The cause.** Adam's held steps travel as a move and the whole new state. Nothing said which life of the row they were worked out from.

**The fix.** Adam's state is linear in the gradients. So a push now carries only the moments that its own steps would give a new row. The shard decays the row's moments by that many steps, and adds them.
Nobody has to know whether the row was removed. The steps' move is applied as before, since they were acknowledged. Older logs lack the flag for this, and replay as before.

A first try sent the copy's version, and dropped the state if the row seemed to be of a later life. That missed a row that was removed before its first push was acknowledged, and a new row
that was just as old as the copy. It also dropped a sound row's moments, if another row was removed before this one was made and two of its pushes were on their way.

**What it cost.** The shard's moments differ from the copy's by rounding, so a solo `Adam` ends with other last bits. Each held step updates a second pair of moments in place of copying the first.

**The test.** `test_adams_moments_go_with_a_deleted_row_and_with_no_other` in `tests/cache/test_local_steps.py`, and
`adams_moments_go_with_their_own_rows_removal_alone_though_no_push_is_acknowledged` in `crates/cache/tests/cache/exactness.rs`.
