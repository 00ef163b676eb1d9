# A restart kept all tombstones in memory, uncounted

**Found by** a tester.

**How it showed.** A server with `--memory 72MiB`, its rows on disk and 1.2 million evicted ids ran in 55 MiB. Each start took 120 MiB, and was killed by a limit of 101.

**The cause.** The loader keeps every saved tombstone until it has read all extents. Each took about 40 bytes in a tree, and no budget counted them, so the rows filled the memory beside them.

**The fix.** They are kept in sorted arrays, at about 17 bytes each, and count as the shard's memory, so rows stay on disk to make room. The same start now took 86 MiB, against 78 with no tombstones.

**The tests.** `the_tombstones_that_a_restart_keeps_count_as_memory_until_it_ends`, and the one in `crates/shard/src/table/tombstones.rs`.

**What it cost.** Tombstones still cannot go to disk. They may take half as much memory as the index of the rows on disk.
