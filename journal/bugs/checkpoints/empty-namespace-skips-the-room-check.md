# A restore into an empty namespace skipped the check for room

A review of 0.5 found it.

## How it showed

It filled the servers, and production's updates were refused.

## The cause

The check is skipped on a cluster with no live table, and the caller's catalog had only its own namespace.

## The fix

Only a caller who sees the whole cluster skips it.

## What it cost

The estimate is on the high side, so a team's restore into an otherwise empty cluster may be refused although it would just fit.

## The test

`test_a_restore_into_an_empty_namespace_checks_for_room` in `tests/checkpoints/test_namespaces.py`.
