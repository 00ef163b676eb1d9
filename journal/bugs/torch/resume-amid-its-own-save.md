# A job that resumed amid its own background save could not save again

**Found by** a model that tested the PyTorch layer.

**How it showed.** After a roll-back during a `wait=False` save, every later save raised `Conflict`. It worked in 0.3.

**Cause.** `resume` numbered its attempt before it had waited for that save, so the job's two attempts had one number.

**Fix.** It waits first.

**Cost.** None.

**Test.** `test_a_job_that_resumes_amid_its_own_background_save_is_not_its_own_rival`, in `tests/pytorch/test_successors.py`.
