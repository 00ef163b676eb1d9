# A version carried another job's step

## Who found it

A model that tested serving.

## How it showed

Beside a frozen table of 300 steps, the versions of steps 10, 20 and 30 all said 300.

## The cause

The step was the highest count of any of the model's tables.

## The fix

Only the tables that the job trains count.

## What it cost

Nothing. A job that goes on training another's table goes on with its count too.

## The test

`tests/pytorch/test_publish.py`, `test_the_step_is_not_that_of_a_frozen_tables_trainer`.
