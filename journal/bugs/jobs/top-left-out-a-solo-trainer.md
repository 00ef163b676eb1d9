# `embank top` left out a solo trainer

## How it showed

A trial of a sweep had no line, so its slow loader was not named.

## The cause

Every client timed its steps, but only a job's host reported the times.

## The fix

A client without a job reports them as `PID@MACHINE`, in those reports in which a step has ended. So readers and finished trainers get no line.

## The test

In `tests/operations/test_whom_a_job_waits_for.py`, `test_a_solo_trainer_is_listed_and_a_client_that_only_reads_is_not`.
