# A resume beside an idle job skipped 66 batches

**Found by** a model that tested this release's fixes for regressions.

**How it showed.** A program's second stage resumed with no step since the save, and `steps_ahead` was 66.

**Cause.** Any live agent of the save's job was taken to be full of steps, even the program's own, and even under `"keep going"`.

**Fix.** A job that this process is in, through any client, is flushed, and its steps are counted. Only `"skip ahead"` allows for steps that another program's agent may hold.

**Cost.** `"keep going"` does not count what such an agent delivers after the 3 s wait. `"skip ahead"` still takes it to be full, even if it is idle.

**Test.** `test_the_steps_in_the_programs_own_agent_are_counted_and_not_guessed`, in `tests/pytorch/test_steps_ahead.py`.
