# A cluster on one disk did not start once that had filled

Found by an independent tester of the change that keeps a server's held room while it is down, which caused it.

**How it showed.** Another program filled the disk of `embank up`. After a restart nothing came up: "cannot write address: No space left on device". A coordinator on a server's disk failed likewise on its map.

**The cause.** The servers' room used to come free when they ended, and so served every process on the disk. Now it stays theirs, and the coordinator had none.

**The fix.** A coordinator with `--data`, and `embank up`, keep a file `.spare` that is 64 KiB larger than the file that they last wrote. On a full disk they write the new contents into it, and exchange the two names.
The old file is then the spare. So a running coordinator can store a drop on such a disk too.
The first version renamed, and allocated a new spare. A second independent tester showed that a program which keeps writing took that room within two drops.

**What it cost.** That much disk, and two calls to allocate it for each change of the map. It does not help where room cannot be held, as on ZFS.

**The test.** `tests/cluster/test_full_shared_disk.py`.
