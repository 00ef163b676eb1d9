# A power cut could take a new data folder, or bring back a pruned checkpoint

**How it showed.** On a disk that keeps only what was synced, `embank.local("runs/tables")` lost every update if `runs` was new too, and
then served untrained rows. A pruned checkpoint was listed again, without its rows. POSIX allows both, though ext4 with a journal showed neither.

**The cause.** A folder's name is an entry of its parent, and only the nearest parent was synced. Removing a file from a checkpoint's folder synced nothing.

**The fix.** Opening a data folder or a replica, and publishing a manifest or an index, syncs the whole path on that file system. It does so whether or not
this process made the folders, since the user may just have, or a process that was killed. That also covers a server that was killed between renaming its
`identity` and syncing the name. Removing a file of a checkpoint or an export is now durable, so a manifest is gone before its rows go.

**What it cost.** One sync for each level of the path at those moments, and one for each file that a prune removes.

**The test.** The first three in `tests/cluster/test_power_cuts.py`, on `harness.power.PowerDisk`, which really loses what was not synced.
