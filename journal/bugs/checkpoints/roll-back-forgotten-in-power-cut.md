# After a roll-back and a power cut, `resume` refused the job's own rows

## How it showed

A job resumed with `"roll back"`, trained a step and lost power. Resuming with `"keep going"` then raised `RowsMismatch`. After a mere kill it worked.

## The cause

`restored.json`, which notes the tables that a roll-back made, was written in place and never synced.

## The fix

It is replaced with syncs, like [the save's other files](../torch/save-folder-lost-in-power-cut.md).

## The test

`test_a_roll_back_is_remembered_through_a_power_cut` in `tests/pytorch/test_resume_after_harm.py` removes each new file that was not synced.
