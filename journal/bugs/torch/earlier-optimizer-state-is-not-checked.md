# An optimizer's state dict of an earlier build resumed without the rows' state

**How it showed.** An independent tester of the operator's tools saved a model and its optimizer with `5dff9c7`, and loaded both on a fresh cluster.
The rows' Adagrad sums began again, and training reached another loss without an error. A state dict of this build raises `RowsMismatch` there.

**The cause.** That build names each table in the state dict and does not describe its rows. With no fingerprint, nothing was checked.

**The fix.** Such a state is awaited like any other, with a blank for a fingerprint. It passes after `resume` or `restore_tables`, and on a table that was trained and whose rows no load of this build
has changed, as after `client.restore`. Otherwise the next `step()` raises `RowsMismatch`.

**What it cost.** Such a state from before the first step needs `accept_current_rows`, unless its dense optimizer shows that it had not stepped, as Adam and Adagrad do.
It says nothing of the rows, so it passes beside any trained table that no load has changed, as when the optimizer is loaded without its model.
That stays open, with an expected failure. The state of the right moment and that of an earlier one look alike, so a check could only refuse both, and with them every sound resume after an upgrade.

**The tests.** Those of an earlier version's optimizer in `tests/pytorch/test_resuming.py`.
