# An optimizer's state that was loaded after `resume` had returned was refused

**How it showed.** An object kept the optimizer's state that `resume(tables="keep going")` gave it, and loaded it later. `step()` raised `RowsMismatch` if the table's rows had ever been loaded.
Found by an independent tester of the PyTorch layer, as the fifth case of [another bug](resume-disturbs-other-objects.md).

**The cause.** In a save, an optimizer's state only named its tables, and so passed for [that of an earlier build](earlier-optimizer-state-is-not-checked.md). For the same reason the state of another save passed.

**The fix.** There too it has each table's fingerprint, and then the id of the save. It passes from the `resume` of that save until the next step. Otherwise it is checked like any other.

**What it cost.** A save takes one more fingerprint of each table whose rule has a state, and the text under `table` in its optimizer's groups is longer.

**The tests.** `test_an_object_may_load_its_optimizer_after_resume_has_returned` and the next in `tests/pytorch/test_resuming.py`.
