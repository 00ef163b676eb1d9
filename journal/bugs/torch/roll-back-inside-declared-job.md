# A roll-back inside a declared job left the table outside it

## How it showed

`resume(tables="roll back")` returned inside `client.job(...)`, whose cache still had the old table.

## The cause

A restored table has a new id, and only an optimizer's own job is declared again.

## The fix

It raises before anything is loaded, and says to roll back first, as the guide to jobs does.

## The test

In `tests/pytorch/test_save.py`, `test_a_roll_back_inside_a_declared_job_is_refused_and_works_before_it`.
