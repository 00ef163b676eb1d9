# A server that was brought back to rescue a shard deleted the last copy

## How it showed

A former holder was started after both present holders had died. It deleted its folder within a second, and `accept-loss` then started the
shard empty. In a cluster that had grown from one server, stopping one of two and losing the other was enough.

## The cause

A replica retired whenever the map said `fully_replicated` and did not name it. That flag stays up when both holders die. A cluster founded
with one server also kept `min_copies` at 1 for good, so a single copy counted as fully replicated.

## The fix

A server deletes only the copies that the map lists as spare for its present run. The leader lists one once both holders have reported whole
rows after the copy was found unneeded, and have seen a map in which its server runs (`placement/src/spare_copies.rs`). `min_copies` rises
to 2 once every shard has two whole copies, and one copy is `redundant` only in a cluster of one machine.

The other places that delete rows were looked at too. A folder that had lost its identity a second time had its earlier `orphan-N` deleted,
and now keeps both.

A former holder that is made backup dropped rows that were too old to catch up, before the new ones have come. That loses no update: the primary has them all,
and should it be lost, the new backup's log and the last backup's rows make up the shard. The old rows matter only if both of those are gone for good. They
are better than none then, so such a server is now the last choice for a backup. If it is chosen, it keeps them as `former-N` until the new ones are whole, and
for good if the loss is accepted first (`node/src/server/former_copy.rs`). They give way on a disk that is down to twice its reserve, since the new copy matters more.

A server that restarted in mid-copy no longer knew where those rows' log ended, and took any loss that the shard had ever had for one that concerned them. It made them an `orphan-N`, which never gives
way, so the copy needed twice the room. The end is now noted in the folder (`former-tip`). If a crash comes before that, they are still kept.

Entries that had come in the same burst as the order to start anew were written after the folder had been renamed. The empty log refused them as a gap, which stopped the server, and the old files
lacked them. They are now written first (`entries_that_come_just_before_a_copy_is_replaced_...` in `crates/replica/tests/pair.rs`).

## What it cost

An old copy goes about one heartbeat later, and a move takes two more changes of the map. The map has a new field. A grown cluster no longer
takes writes with one machine. A stale backup has two copies on its disk for a while, if there is room.

## The test

The first four in `testing/sim/tests/operator.rs`, and the simulator's `operator` mode.
`a_replica_that_is_set_aside_never_replaces_an_earlier_one` in `crates/node`.
`rows_that_are_too_old_to_catch_up_are_not_overwritten_while_another_server_can_be_the_backup` in `crates/placement/tests/decisions.rs`.
`test_a_stale_backup_keeps_its_old_rows_until_the_new_ones_are_whole` in `tests/cluster/test_control_calls.py`, and the test after it.
`test_a_loss_of_long_ago_does_not_make_a_stale_backups_old_rows_stay`, in the same file.
