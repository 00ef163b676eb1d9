# A prune deleted another namespace's only save

A review of 0.5 found it.

## How it showed

Two trials of one script shared a `tables_url`. A prune took the second one's `ads` for a later state of the first one's.

## The cause

A manifest had names without their namespace.

## The fix

[A location belongs to one namespace](../../design/a-location-has-one-namespace.md), so the second trial's save is refused. Where a manifest records no namespace, only the same table id supersedes its finished save.

## What it cost

Two namespaces cannot share a `tables_url`. If a job rolls back after the upgrade, its last checkpoint of 0.5 stays until somebody deletes its note.

## The test

`test_another_namespace_adds_nothing_and_restores_only_what_it_names`, `test_and_each_namespaces_if_the_last_release_saved_them` in `tests/checkpoints/test_namespaces.py`.
