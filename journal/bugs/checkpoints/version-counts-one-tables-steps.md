# A version counted only one table's steps

## How it showed

A job whose two tables took turns published its versions under half of their steps.

## The cause

The step was the highest of the tables' own counts, which leave out the steps without a gradient.

## The fix

Each weight counts its optimizer's steps, and a save's notes carry that count over a resume. A version takes the highest of those and of the tables' own counts, which alone outlive a program that never saves.
The job's number of the next step was rejected because it includes drains, and the client's count because it includes other models. After a skip ahead, the steps since the save are a bound if tables took turns in them.

Two optimizers that take turns cannot be told from two that share a step, and count as the latter.

## The test

In `tests/pytorch/test_publish.py`, `test_the_step_counts_those_of_tables_that_take_turns_and_goes_on_after_a_resume` and the two after it.
