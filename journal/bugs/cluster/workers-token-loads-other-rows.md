# With the workers' token, `load_state_dict()` accepted other rows

## How it showed

A table was trained on with new ids, and an earlier state dict still loaded.

## The cause

Only the operator could count a table's rows and updates, so a worker went by a sample of 36 rows.

## The fix

A connection to a server may have the new role `Counter`, which the workers' token proves and which may only ask for those counts.

## What it cost

A new variant in the protocol. A worker can now see counts of tables whose rows it could already read.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_workers_token_tells_of_training_on_rows_that_no_sample_covers`.
