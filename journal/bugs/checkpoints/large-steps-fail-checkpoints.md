# Checkpoints failed on a healthy cluster under large steps

## How it showed

With steps that changed over a fifth of a shard, checkpoints and exports raised "rows changed faster than they could be written".

## The cause

Pushes were held only once a snapshot's saved rows were past their bound, and one entry could take them from nothing to twice
that.

## The fix

Before such an entry is applied, its rows are saved for the snapshot, a bound's worth at a time, and it waits for the reader in
between. A bit for each row keeps the scan from emitting those again. The bound on memory stays, and so does the drop of a
snapshot whose reader stalls.

Three or more snapshots of one shard, such as a checkpoint and two exports, still failed at their joint bound. They now share it out
before each entry, and the entry waits for those that need more than their share.

## What it cost

Such a step waits until the destination has taken the old values of its rows.

## The test

`test_a_checkpoint_is_exact_beside_steps_that_each_change_the_whole_shard` in `tests/checkpoints/test_beside_others.py`, and
`an_entry_that_changes_every_row_waits_for_a_snapshot_...` and `several_snapshots_all_outlast_...` in `crates/shard/tests/shard/scans.rs`.
