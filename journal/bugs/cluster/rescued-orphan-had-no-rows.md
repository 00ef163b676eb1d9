# The rescue of an `orphan-N` exported no rows after a restore

## How it showed

Found by an independent tester of the operator's tools, who followed "Both copies are lost" in its order: `accept-loss`, `restore --overwrite`, and the rescue of a copy
that turned up later. `export` wrote 0 rows and succeeded. The operator would then have deleted the only copy of those updates.

## The cause

The rescue took the server's present map. A restore gives tables new ids, and a shard drops every table that its map lacks.

## The fix

A server writes a `map` into the folder before it sets it aside: its own, but with the tables that the copy's manifest and log have (`node/src/server/orphan.rs`).
The runbook takes that one. If it cannot be written, as on a full disk, the rows are set aside all the same. Each start makes the map for any orphan that lacks one.

Keeping the server's last map from before the loss would not do: a `former-N` may be older than a restore that this map already has.

## What it cost

The copy's log is read twice more before the new replica opens. A damaged orphan gets no map, and its log is read again at each start until it is deleted.

## The test

`test_a_copy_that_is_set_aside_after_a_restore_still_has_its_tables` in `tests/cluster/test_control_calls.py`.
