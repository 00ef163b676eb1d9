# One namespace's checkpoint spoilt all later backups at its URL

A review of 0.5 found it.

## How it showed

After one `checkpoint --namespace exp` at the cluster's URL, later backups passed `verify`. But a reader served deleted rows, and a restore failed with wrong counts.

## The cause

The namespace's checkpoint inherited the cluster's files and listed only its own tables. The next whole one wrote the other tables anew, without their removals, on top of those files. `verify` counted no rows.

## The fix

[A location belongs to one namespace](../../design/a-location-has-one-namespace.md). `verify` counts rows and versions. A restore or a reader of a spoilt backup finds the surplus files by counting, and passes over them.

## What it cost

The first checkpoint after the upgrade writes all rows. `verify` keeps the ids of a shard's changed rows in memory.

## The test

`test_another_namespace_adds_nothing_and_restores_only_what_it_names`, `test_a_backup_that_the_last_release_spoilt_gives_its_own_rows`, `test_verify_counts_as_a_restore_does` in `tests/checkpoints/test_namespaces.py`.
