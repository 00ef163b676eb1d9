# A restart just after `accept-loss` set the chosen former copy aside

## How it showed

Found by an independent tester who tried to break [the fix that uses former copies](accept-loss-ignored-former-rows.md).
A shard had had an accepted loss before. `accept-loss` named a former copy, whose server restarted before it had gone back to it.
The rows became an `orphan-N`, and the next `accept-loss` started the shard empty.

## The cause

The map merges what all accepted losses gave up, so after an earlier one even the chosen copy counts as given up.
It was spared only for the run of the server that the map named.

## The fix

While a shard is yet to start from a former copy, no former copy of it is set aside as given up: the loss may have to be accepted again.
The chosen one also stays on a disk that is nearly full, whichever run of its server finds it (`node/src/server/former_copy.rs`).

## What it cost

Such a folder keeps its name, and the chosen one its room, until the shard has started.

## The test

`test_old_rows_that_were_chosen_outlast_a_restart_and_a_loss_of_long_ago` in `tests/cluster/test_former_copies.py`.
