# Opening a table reset its `weight_decay` and `eps`

**Found by** a model that tested the documented limits.

**How it showed.** An evaluator opened a table with `Adagrad(lr=0.1)`, and later trainers had no decay.

**Cause.** `tune` could not tell a default from a value that was given.

**Fix.** A setting counts as left out if it is the very object that the class has as its default. So it stays a plain float, and stays left out through `replace` and pickling. Roll-backs go by the same rule. Rules that are taken from PyTorch's or TorchRec's optimizers give every setting.

**Cost.** A script that removes its `weight_decay` argument keeps the table's decay.

**Test.** `test_opening_a_table_changes_only_the_settings_that_are_given` in `tests/client/test_decay_and_ftrl.py`.
