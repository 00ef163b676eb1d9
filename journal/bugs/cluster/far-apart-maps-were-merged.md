# Two conflicting maps were merged if they were over 512 changes apart

## How it showed

Found by an independent tester of the operator's tools. A cluster went on from a backup of its map, and two servers with the other line were refused. After 540 more
changes they were let in. A healthy shard went to them, an acknowledged update vanished, and the former holders' copies were deleted. If the backup was that old itself, nobody was ever refused.

## The cause

A map has checksums of its last 512 changes. One that was further behind was taken for an ancestor, unchecked.

## The fix

A map also lists the runs of coordinators that changed it, each with its last change (`placement/src/lineage.rs`). A run never goes back to an older map. So a map that is
too far behind for the checksums is an ancestor only if the other lists its last author, with that change or a later one. That holds for any number of changes.

The list has 512 runs. A map whose author has dropped out is taken to conflict, so its server is refused with its folder untouched.

Sparse older checksums would not do: a short fork lies between two of them.

Two cases are still compared by the checksums alone. One is a map last changed by a build without the list. The other is a run that made the last change of one line and
went on with the other, which takes a coordinator whose own memory was put back, or a store that was put back between a write whose answer was lost and the next read.

## What it cost

The map has a new field, of about 15 bytes for each run. An earlier development build does not read such a map.

## The test

`test_maps_conflict_however_far_one_of_them_has_gone_on` in `tests/cluster/test_lost_map.py`, and those in `lineage.rs`.
