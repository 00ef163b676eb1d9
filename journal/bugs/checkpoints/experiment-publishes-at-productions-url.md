# An experiment could publish at production's URL

A review of 0.5 found it.

## How it showed

Production's scorers then loaded the experiment's version.

## The cause

A version did not record its namespace.

## The fix

[A location belongs to one namespace](../../design/a-location-has-one-namespace.md). At first only the latest version counted, and a tester showed that one stray version of 0.5 then locked production out. Versions now follow the same rule as checkpoints.

## What it cost

A model that moves to another namespace needs a new URL.

## The test

`test_another_namespace_publishes_no_version` in `tests/checkpoints/test_namespaces.py`.
