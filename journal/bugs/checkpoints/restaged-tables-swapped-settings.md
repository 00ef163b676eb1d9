# A restore beside a rival import could swap its tables' settings

## How it showed

Suspected by an independent tester who read the code. A restore made its hidden tables, and the answer was lost. Before it asked again, an import took over the first of them.
The restore then succeeded, but each table had the other's optimizer, staleness and retention.

## The cause

The repeat made the first table again, under a higher id. The ids were then taken in the catalog's order, and paired with the tables in the checkpoint's.

## The fix

Each id is looked up by its table's name (`staged_ids` in `admin/src/staging.rs`). An import of several tables goes the same way.

## What it cost

Nothing.

## The test

`test_a_restore_that_stages_a_table_again_gives_each_its_own_settings` in `tests/checkpoints/test_beside_others.py`.
