# A newcomer's save was refused in a term that an earlier run had had

**Found by** a model that tested the fixes of saves.

**How it showed.** A run ended in term 3. Its restart counted from 1, and a host that joined in the new term 3 got `Conflict`.

**Cause.** Since `dae7e0b7`, a save called the terms of the saves that its program had resumed over, for good.

**Fix.** A save lists only the terms that its own program has been in since its resume.

**Cost.** None beyond that of [the rule that takes its place](higher-term-passed-for-a-later-one.md).

**Test.** `test_a_newcomer_saves_in_a_term_that_an_earlier_run_had`, in `tests/pytorch/test_successors.py`.
