# The workers' token could write among the operator's backups

## Who found it

A model that reproduced the known issues.

## How it showed

A worker with no access to the root published to `backups/checkpoint-000002.json`. The servers made that folder, and all later backups failed. It could also fill the root.

## The cause

Servers lent their own right to write to whoever had the token.

## The fix

The caller first makes an empty invitation with its files' random prefix, and a server writes only files of such a prefix (`location/invitation.rs`). A caller needed that right for its manifest in any case. Separate roots for workers would have needed a new flag, and left the default open.

## What it cost

Two requests for each direct save, and one for each shard. Callers of 0.3.0 make no invitation, so they must be upgraded with the servers.

## The test

`tests/serving/test_strangers.py`, and `only_invited_files_are_made` in `location/roots.rs`.
