# `close()` beside a training thread lost updates, or called applied ones refused

**How it showed.** Without a job, updates were accepted after the closing flush had begun, and then given up. In a job, `close` reported gradients as refused that a step was just handing over,
and an `update` that came a moment later vanished. A second `close` returned while the first still flushed, so the program could end in the middle of it.

**The cause.** The group went on accepting a trainer's updates after that trainer had left. The open step's buffer was counted before the job was closed, and without its lock.
And a client counted as closed, with its hooks for the exit removed, before anything was flushed.

**The fix.** The group accepts no step or overwrite of a trainer that has left. The buffer is counted under its lock after the native close, which ends any step that waits, and takes
nothing from then on. Whoever closes waits for a thread that is closing already. The hooks are removed last, so a close that a signal cuts short can be made again.
A table's `flush` in a job also covers the client's own cache, which may have accepted another thread's update just as the job began.

**The test.** `an_update_that_is_still_waiting_when_its_trainer_leaves_is_not_accepted` in `crates/cache/tests/cache/outages.rs`, and the tests of closing in
`tests/jobs/test_accounting.py`, which close at every point of a call in turn.

**A sibling: a signal handler that closes in the middle of a close.** Its call returned at once, with nothing flushed, so a handler that then ended the program lost the updates.
It now waits for them too. `test_a_signal_handler_that_closes_in_the_middle_of_a_close_waits_for_the_flush` shows it.
