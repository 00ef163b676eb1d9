# An interrupted `job.step()` was applied twice

**How it showed.** A signal handler raised just after a step was accepted. Its gradients stayed in the buffer, and went out again with the next step.
The documents also said that `updates_accepted` tells whether an interrupted `update` was taken, which in a job it cannot.

**The cause.** Python cleared the buffer after the native call, and a handler can run between any two calls.

**The fix.** Nothing has to be cleared any more. The native job counts its handovers, the buffer notes that count, and a buffer from before the latest handover is void.
A handler that itself calls `update` or `step` in the middle of another gets an error before any harm. If it closes the job in the middle of a step, those gradients
are reported as of unknown outcome. `Job.updates_in_step` tells whether an `update` was taken.

**The test.** The tests of signal handlers in `tests/jobs/test_accounting.py`. They run a handler at every place where Python can.

**A sibling in PyTorch.** `Optimizer.step` forgot its gradients only after the push had returned, so a step that was cut short just then, and repeated, applied them twice.
It now asks whether they were taken, whatever was raised: of the job's count of handovers, or without a job of a receipt that no handler can come before.
An interruption while it advanced the anchors also made the next step raise a false `WeightError`. `tests/pytorch/test_interrupted_steps.py` shows both.

**A sibling in `close`.** A handler that raised after the gradients that no step had taken were counted, and before their report, left them unreported for good.
They are now in a warning. `test_a_close_reports_what_was_never_stepped_wherever_a_signal_handler_raises` shows it.
