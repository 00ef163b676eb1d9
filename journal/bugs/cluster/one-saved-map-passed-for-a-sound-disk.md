# One saved map passed for a sound disk, and training stalled

Found by an independent tester. It came with [the relief of a server that cannot save its map](unsaved-map-stopped-shards.md).

**How it showed.** Two of three servers shared their disks with programs that took every free inode. After a new table was made, training on the old one stalled for 8 to 31 s. Nothing was lost.

**The cause.** A relieved server deleted a copy, saved its map with the inodes that this freed, and counted as sound again. So it replaced the other one as a backup, but could not make the shard's folder.

**The fix.** After lasting failures a server keeps saving its map five times a second, and stays stuck until that has succeeded for 5 s (`node/src/server/map_file.rs`, `MapSaves`).
That alone left a stall of 8 s where nobody took the freed inodes, since new copies used them up. So only saves with 128 inodes free count.
On a nearly full disk one save still does, since more could use up the room that is held for a removal.

**What it cost.** Such a server gets its shards back 5 s later, and none while it has so few inodes. No format changed.

**What stays.** A server that never had a table to save is not known to lack inodes, nor is one that had 128 for 5 s. A shard that is given to it then waits, as it did before either change.

**The test.** `tests/cluster/test_unsaved_map.py`.
