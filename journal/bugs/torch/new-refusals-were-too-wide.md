# Two new refusals ended sound loops

**How it showed.** Found by a model that tested the fixes. A step raised after a `GradScaler` had skipped the dense optimizer, after a dense step by hand or none, and for a frozen table's momentum.

**The cause.** A skipped step runs no hooks, so its gradients seemed cleared unused. A step of the rows alone was doubted like a joint one. The momentum was checked for every table.

**The fix.** A scaler's step counts as a use. A step of the rows alone takes the last pass's gradient. Only a table that steps has its momentum checked.

**What it cost.** `dense.zero_grad()` and then `rows.step()` trains the rows, as in PyTorch and 0.3.0.

**The test.** The last two in `tests/pytorch/scenarios/test_refused_steps.py`.
