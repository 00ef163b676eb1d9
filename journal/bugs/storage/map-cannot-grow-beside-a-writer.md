# A coordinator's map cannot grow beside a program that keeps filling its disk

Found by an independent tester of [the late report of old disks](../cluster/late-word-of-old-disks-was-ignored.md), which made an old limit much easier to meet.

**How it shows.** Another program keeps filling the disk of a coordinator with `--data`. After the second restart of a cluster of 12 shards, none gets a primary, and the coordinator logs `No space left on device`. Nothing is lost.
A disk that is full, but that nobody writes to, does no harm.

**The cause.** On a full disk the map is written into `.spare`, which is cut to the map's length and then takes its name (`node/src/locked_dir.rs`). The cut frees the spare's 64 KiB of slack, and the other program takes that before it is allocated again.
From then on the map cannot grow by a block. A restart used to add about 70 bytes to the file. It now adds about 95 for each shard, up to 24 KB.

**What was first considered.** Only the first of these was run, as an experiment on files.

- Hold the slack beyond the file's end, with `FALLOC_FL_KEEP_SIZE`. Cutting the file frees it, on tmpfs and on ext4, and the map shrinks as well as grows.
- Pad the file, so that it is never cut. This should work. But the reader finds the two sealed halves by the file's length, and both files must be padded before the disk fills, since they take turns.
  So it changes the format of every cluster's most important file, which seemed riskier than an outage that ends when room is freed.
- Leave the cold starts out of a map that does not fit. That trades an outage for a loss that nobody is told of.

**The fix.** A spare is never cut: each half of the map is followed by zeros up to half the spare's length, and the reader skips them. Only a map that was written on a full disk is padded.
There are two spares, and the larger is used, so two large files take turns and the first, small one is left aside.

**What it cost.** A second spare, and 128 KiB of slack in each. The map can grow by that much while the disk has no byte free.

**The test.** `test_a_cluster_restarts_while_a_program_keeps_filling_the_coordinators_disk` in `tests/cluster/test_full_shared_disk.py`, seen failing without the fix.
