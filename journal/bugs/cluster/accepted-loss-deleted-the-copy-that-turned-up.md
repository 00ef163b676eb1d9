# A sound copy that turned up after `accept-loss` was deleted

## How it showed

A holder had started on a sound disk, but could not reach the coordinator. The shard was `lost`, and `accept-loss` started it empty. When the
link came back, the holder deleted the only copy of the rows. A copy with one damaged byte was overwritten in the same way.

## The cause

No coordinator can tell a server that it does not hear from one that is gone. And once the new pair was whole, any other copy counted as
spare, or was reset to follow that pair, though the pair had less.

## The fix

The map keeps, for each shard, the part of the log that accepted losses went on without. A replica whose log ends in that part, or that is
damaged, is renamed to `orphan-N` where it would have been deleted or reset. Until then it stays in use, should the shard be lost again.
The runbook says how to get the rows out of it.

The command itself is now [refused while a holder is unheard](old-pair-served-after-accept-loss.md), unless the operator names it.

## What it cost

A new field in the map. Such a copy takes up its disk space until an operator deletes it.

## The test

`test_a_copy_that_turns_up_after_an_accepted_loss_is_set_aside` and the one after it in `tests/cluster/test_control_calls.py`.
