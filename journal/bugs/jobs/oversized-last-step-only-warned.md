# An exact job's oversized last step only warned

**Found by** a model that reviewed the known issues.

**How it showed.** With `slack=0`, a step beyond its host's share of a round ends the job with an error. If it was the last step, the job ended well, with a warning.

**Cause.** Only a further step asked why the job had ended.

**Fix.** The cache keeps the reason for each of its trainers until a call has raised it. A drain raises it, and so does a close unless another exception is on its way up.

**Limit.** The step is still not exact, unless it is [refused](oversized-exact-step-was-applied.md). Hosts whose own shares fit hear nothing of a last step.

**Test.** `test_an_exact_job_raises_once_if_its_last_step_is_oversized` in `tests/jobs/test_oversized_steps.py`.

**A flaw of that fix.** A second shard's report, after the trainer had been told, made its close raise again. CI showed that in `test_a_step_too_large_for_a_round_brings_a_warning_or_if_exact_an_error_and_is_saved`. Only the first report now counts.
