# A job named `torch-run` passed for an optimizer's

**Found by** a model that tested the fixes of saves.

**How it showed.** After an undrained close of such a job, a save did not wait, and lacked a slower peer's gradients.

**Cause.** Optimizers' and torchft's jobs were told by prefixes that no document reserves.

**Fix.** All three modules that did so now go by the whole form of the generated names, with their 16 hexadecimal digits.

**Cost.** None.

**Test.** `test_it_waits_for_a_peer_to_close_a_job_that_this_host_has_left_undrained`, in `tests/pytorch/test_save.py`.
