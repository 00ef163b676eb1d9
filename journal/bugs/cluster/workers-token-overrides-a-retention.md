# The workers' token overrode the operator's retention

## Who found it

A model that read the code behind the tokens.

## How it showed

A restarted script ended the `max_rows` with which an operator had relieved a full server. A worker could also set `max_rows=1` on a table that the operator had filled by `overwrite`.

## The cause

Only tighter limits were checked, and only against gradients. Nothing recorded whose table it was.

## The fix

The catalog notes that the operator's token has made a table, or named its limits, even those that it had. Workers lift no limit of such a table, nor of an imported or restored one, and set none once it has a row.

## What it cost

One more field of a table. Tables from 0.3 lack it, and [count as the operator's](upgrade-left-retentions-to-workers.md). Workers can still limit an untrained table that they or `convert` made, since a model is loaded before it gets its retention.

## The test

`tests/cluster/test_who_removes_rows.py`, `test_a_worker_lifts_no_limit_of_the_operators` and the next.
