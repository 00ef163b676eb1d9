# One scorer's timeouts failed another's lookups

## Who found it

A model that tested serving.

## How it showed

During a reader's stall of 0.5 s, 20 of a patient scorer's 20 calls failed.

## The cause

Expired calls were cancelled on the link between readers, which HTTP/2 closed as abused.

## The fix

A forwarded call runs to its end, and at most 1,000 are under way. The guard against abuse stays.

## What it cost

A peer may work out answers that nobody takes.

## The test

`tests/serving/test_staying_up.py`, `test_expired_calls_do_not_fail_a_patient_callers`.
