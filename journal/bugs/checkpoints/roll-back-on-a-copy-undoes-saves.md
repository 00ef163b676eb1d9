# A roll-back on a copy of a cluster undid production's saves

A tester found it.

## How it showed

An experiment resumed an earlier save on a cluster that was started from snapshots. Production's next save was refused, and its restart went back to that save and pruned the later one.

## The cause

Saves knew a cluster only by its id, which such a copy shares.

## The fix

A save also records its cluster's coordinators, and a cluster with none of them counts as another. The logs' marks would not do, since a copy that was taken after the latest save has all of its marks.

## What it cost

After all coordinators have changed their addresses, a roll-back takes effect only with the next save. A copy of a local cluster's folder, or one whose coordinators have the same names, is still taken for the original.

## The test

`test_so_does_one_on_a_copy_of_the_clusters_disks` in `tests/pytorch/test_whose_saves.py`.
