# A roll-back discarded the script's settings

## How it showed

A job restarted with `slack=0`, a `ttl` or another rate, and after `resume` had the saved ones again. One that asked for Adam trained under
Adagrad.

## The cause

A restore brings the checkpoint's settings, and `reopen` took whatever it found.

## The fix

A client remembers which settings its callers have named for each table. `restore_tables` sets those again, and leaves the others to the
save. It reads the manifest first, and raises `RowsMismatch` for another optimizer or initialiser before it changes the cluster.

## The test

In `tests/pytorch/test_save.py`, `test_a_roll_back_keeps_the_settings_that_the_script_names_and_brings_back_the_others` and the two after
it.
