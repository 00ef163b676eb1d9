# An interrupted `job.step()` was applied twice

**How it showed.** A signal handler raised just after a step was accepted. Its gradients stayed in the buffer, and went out again with the next step.
The documents also said that `updates_accepted` tells whether an interrupted `update` was taken, which in a job it cannot.

**The cause.** Python cleared the buffer after the native call, and a handler can run between any two calls.

**The fix.** Nothing has to be cleared any more. The native job counts its handovers, the buffer notes that count, and a buffer from before the latest handover is void.
A handler that itself calls `update` or `step` in the middle of another gets an error before any harm. If it closes the job in the middle of a step, those gradients
are reported as of unknown outcome. `Job.updates_in_step` tells whether an `update` was taken.

**The test.** The tests of signal handlers in `tests/jobs/test_accounting.py`. They run a handler at every place where Python can.
