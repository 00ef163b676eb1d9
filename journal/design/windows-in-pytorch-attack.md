# Breaking windows in PyTorch

A second reader ran loops on three or four real ranks under Gloo, beside a twin in plain PyTorch. None lost a gradient or counted one twice.

| What broke | Cause | Fix |
|---|---|---|
| A job with a stride often aborted as it exited: in 2 of 3 calm runs, and in all 5 after a `SIGTERM` or a rank's death | The thread that sums came back from PyTorch while Python was finalizing. After a calm run it was destroying its groups. The tests' ranks are forks, which never finalize | An exit first stops that thread outside PyTorch |
| A loop that never drained raised `Unavailable` on a slow link | The drains that enter and leave had one timeout, while that of `drain()` starts anew as updates are acknowledged | They share that wait |
| A dead rank gave a plain `Unavailable`, which invites a repeat that can never succeed, and `host_timeout` was ignored | The sum knew only the client's timeout | It raises `HostMissing` |
| By reading, a sum would have failed for good after 30 minutes, whatever the client's timeout | That is Gloo's default | The groups wait for 20 days |
| A `prefetch` that was repeated after a signal changed the bits | Its rows counted twice towards being hot | The same call for the same step is dropped. A repeat still counts twice if a stalled agent took the first call after the trainer gave it up |

**What held.** 25 actions were each made after up to seven different steps: before entering, just after it, in mid-window, at an epoch's end, and just after leaving and entering again.
They included all kinds of saves and versions, resumes, state dicts, resets, `Join`, and one rank that flushes or evaluates while the others wait. Some were repeated under `in_backward` and FSDP2.
So did subgroups, uneven epochs, a table that some ranks leave out, `dense=` with a `GradScaler`, padded bags from a forked loader, and 190 real signals in one rank's `step()`.
Timeouts in the sum could be repeated, or followed by a roll-back. Eight optimizers in a row leaked no thread or descriptor.
Saves without a drain changed no bit, and nor did a server that was paused amid entering and one that was killed amid leaving.

**Left as it is.** FSDP2's own vote can stall after a signal, with or without windows, which is a known issue. A `step()` that is interrupted in the sum must be repeated before a save.
Evaluation reads hot rows from the servers, where they lack up to a window. Each optimizer has groups of its own, so dozens of them on many ranks need many descriptors.

**Not tried.** A GPU or NCCL, where the exit waits 5 s for a sum and then goes on. More than four ranks, Accelerate, `torch.compile`, a dead agent, and the real ramp.
