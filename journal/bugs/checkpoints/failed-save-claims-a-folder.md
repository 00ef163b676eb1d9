# A save that was refused took another team's folder for good

A review of 0.5 found it.

## How it showed

The folder's own team then got `Conflict` for every save.

## The cause

The file that takes a save's number counted as a claim.

## The fix

Only finished saves count, and in the subfolder `tables` no save's checkpoint does. Two namespaces can now both begin in an empty folder, so a save that then finds another namespace's finished one withdraws itself.

## What it cost

If both finish at the same moment, both may withdraw.

## The test

`test_a_save_that_failed_claims_no_folder`, `test_of_two_namespaces_that_find_a_folder_empty_only_one_saves` in `tests/checkpoints/test_namespaces.py`.
