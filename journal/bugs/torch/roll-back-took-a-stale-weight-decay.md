# A roll-back took a stale `weight_decay` or `eps`

**Found by** a model that tested the PyTorch layer.

**How it showed.** A script named `weight_decay=0.5` with `client.table` after `convert`, and then rolled back. The table got an earlier trial's 0.25, or the save's 0.

**Cause.** The roll-back knew that the script had named the setting, but took its value from the model's handle, which dated from `convert`.

**Fix.** It takes the value that the script named.

**Cost.** None.

**Test.** `test_a_roll_back_keeps_a_setting_that_was_named_after_convert` in `tests/pytorch/test_rolling_back.py`, seen failing without the fix.
