# A job exited with 0 though its background save had failed

**Found by** a model that tested the known issues.

**How it showed.** A primary died during a job's only save. One line was logged, and the job ended well with no save.

**Cause.** Closing waited for the save, but did not look at its outcome.

**Fix.** The client keeps a failure until `result()` or its close has raised it. A close at the end of the program makes the status 120. A later version makes good a failed one for the same URL.

**Cost.** A job that never asks for a failed save's result ends with that error.

**Test.** `tests/pytorch/test_end_of_a_background_save.py`: `test_a_failure_is_kept_until_it_has_been_raised`.
