# `accept-loss` chose a damaged former copy, and wiped a sound one

## How it showed

Found by an independent tester who tried to break [the fix that uses former copies](accept-loss-ignored-former-rows.md), which caused it.
One sector of the log in a stale backup's `former-0` went bad, and the primary was lost. A third server had an older, sound copy.
`accept-loss` named the former copy, the shard turned `healthy` with no rows, and the sound copy was emptied as its backup.

## The cause

A server reports where a former copy's log ended when it was renamed, and nothing reads the folder after that.
It was put back unread. A damaged replica counts as empty, and took up the primary's role as such.

## The fix

The server reads all of the former copy, log and extents, before it puts it back (`node/src/server/former_copy.rs`). If it is gone, damaged,
unreadable or shorter than was reported, what is left becomes an `orphan-N`, and the unfinished copy is opened again. That has no rows and takes
no role, so no backup gives up anything. The shard is `lost` again, and the next `accept-loss` takes the next best copy.
If the unfinished copy is damaged too, it is replaced by one without rows, since it would pass for an empty shard.

A log is now synced before its folder is renamed, so that a power cut cannot make a sound one look short.

## What it cost

A former copy is read twice before it serves, and the operator has to repeat the command if it is damaged. One more sync when a copy is superseded.
A copy that is only cut short is not used for the entries that it still has. They are in the orphan.

## The test

`test_an_accepted_loss_wipes_no_sound_copy_for_old_rows_that_are_spoilt` in `tests/cluster/test_former_copies.py`, with seven kinds of damage.
`test_a_server_goes_on_if_its_old_rows_are_deleted_by_hand` covers a folder that is gone when the new copy is whole. No test covers the sync before the renaming.
