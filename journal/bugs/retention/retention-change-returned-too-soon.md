# Updates were dropped just after `min_count` had been lifted

## How it showed

`client.table(name, retention=...)` returned, and the next updates were acknowledged and thrown away under the old setting.

## The cause

The call was answered once the map was stored. A shard logs the new catalog only after its server has saved that map.

## The fix

The map names the catalog of the last change of retention, and a primary that has seen that writes nothing under an older one. Primaries
report this, and a call that gives a retention waits for them all, even if it finds the change already made. A shard whose primary is gone for
certain is not waited for, since the next needs a later map. A drop and an accepted loss wait likewise for the shards that run.

At first a dead backup was enough to skip the wait. But its primary, if the new map had not reached it, went on logging pushes under the old
`min_count`, and the next epoch committed and acknowledged them.

## What it cost

New fields in the map and in reports. Writes pause for one save of the map after a change of retention. While a shard is silent such a
change raises `Unavailable`, and so do later calls that give a retention, until that shard is back or its primary is forgotten.

## The test

`test_updates_after_min_count_is_lifted_are_kept` and the three after it in `tests/cluster/test_control_calls.py`.
`a_primary_that_has_heard_of_a_new_retention_writes_nothing_under_the_old_one` in `testing/sim/tests/operator.rs`.
