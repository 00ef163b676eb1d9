# `optimizer.state.clear()` could leave the rows' state

**Closed** by [two rules](../../design/read-only-gradients.md), which replaced the mechanism, tests and cases below.

**Open** where there is no dense state. The rest is fixed.

**Found by** a model that tested the PyTorch layer.

**How it showed.** The rows kept their Adagrad sums, and were 0.16 from PyTorch's five steps later. It took a clearing right after a load, or right before a save that was resumed, or a dense rule with no state.

**Cause.** Only a step looked for a clearing, and only if the step before it had left entries in the dense state.

**The attempt that failed** is `1937598f`. It replaced an empty state by a dictionary that noted `clear()`, and took an empty successor for a clearing too. A model that tested it found two losses, which 0.3 does not have:

- A wrapper such as TorchRec's `KeyedOptimizerWrapper` shares its dictionary with the optimizer inside, which went on filling the old one. Saves had none of the dense state, and a resumed head was 0.197 off.
- Moving an empty state to another device, swapping it out and back, or offloading it wiped the rows' sums.

The second also rules out an error. `optimizer.state = {}` is both how a loop clears an empty state and how it moves one, so an error would stop sound programs.

**Fix.** A load notes whether the dense state has entries, as a step does. A state dict that is taken after a clearing labels its tables `cleared` in place of `trained`, and loading it notes that there had been entries. Still only a step resets rows, and only if the dense state is empty then. A state dict must not decide it, since the state may only be offloaded.

**Cost.** One more word in a state dict's labels. Earlier state dicts load as before.

**Tests.** `test_a_load_or_a_save_does_not_change_what_a_clearing_does` in `tests/pytorch/test_new_optimizers.py`, seen failing without the fix. `tests/pytorch/test_what_leaves_the_rows_alone.py` has both regressions. What is open has `tests/known_issues/cases/torch/cleared_state_is_kept.py`.
