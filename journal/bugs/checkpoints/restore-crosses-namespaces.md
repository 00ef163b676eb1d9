# A restore took another namespace's tables for its own

A review of 0.5 found it.

## How it showed

`restore --namespace exp` from the cluster's backup gave that team every team's rows. In the other direction, an experiment's checkpoint at the cluster's URL replaced production's table.

## The cause

A restore took every name in a manifest to be of the caller's namespace.

## The fix

[A location belongs to one namespace](../../design/a-location-has-one-namespace.md). A restore in another must name its tables. A tester added a proof for a dropped experiment's checkpoint of 0.5: the caller's live table of that name is older than the saved one.

## What it cost

Copying a model across namespaces needs `--table`.

## The test

`test_another_namespace_adds_nothing_and_restores_only_what_it_names`, `test_a_location_that_the_last_release_shared_stays_the_clusters` in `tests/checkpoints/test_namespaces.py`.
