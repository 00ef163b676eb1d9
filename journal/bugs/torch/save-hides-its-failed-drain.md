# A save hid its failed drain

**Found by** a model that tested the latest fixes.

**How it showed.** One host of a declared job saved while its peer took a step. The save was confirmed, and lacked the gradients that the peer held.

**Cause.** `_await_updates` swallowed the drain's `JobEnded`, and flushed only its own host.

**Fix.** The error is raised, unless the job was drained at that step, or the other hosts' ranks take part in the call and so flush too. `23548e5f` raised only if the drain itself had ended the job, so a repeated save was confirmed with the same gap.

**Cost.** A host that saves by itself must first close a job that has ended.

**Test.** `test_it_raises_if_that_drain_fails_and_the_peer_holds_gradients`, in `tests/pytorch/test_save.py`.
