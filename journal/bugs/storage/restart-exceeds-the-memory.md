# A restart took 40% more than `--memory`

**Found by** a model that tested the known issues.

**How it showed.** With `--memory 435MiB`, the default in a container of 512, a restart peaked at 613 to 632 MiB.

**The cause.** Each replica read 16 MiB of extents or log at once, and the next 16 ahead, however small its share of memory.

**The fix.** One such read is a 64th of the replica's share, from 1 to 16 MiB. So is a primary's read for a follower. The same restart now peaks at 472 MiB, and training at 440.

**What it cost.** Replicas with a share under 1 GiB make more reads. We have not timed that.

**The test.** `test_a_restart_takes_little_more_memory_than_the_budget` in `tests/cluster/test_rows_on_disk.py`.
