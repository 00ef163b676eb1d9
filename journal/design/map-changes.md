# Changes in place of whole maps

**The problem.** Every change sent the whole map to every server and stored it whole in etcd, and each new table put the whole catalog into each shard's log.
Making 800 tables on 120 servers took 73 s. At 4,000 shards a rolling upgrade would have filled etcd, and an idle coordinator took 0.32 of a core.

| Change | What it gains |
|---|---|
| New tables go to the servers in batches, which grow with the catalog | 800 tables made 1 ms apart are at most 14 maps. Each map costs a save on every server and a commit on every shard |
| A link gets one map, and then `MapChange`s | The coordinator no longer encodes the catalog for each server, at a failover too. Not timed by itself |
| In etcd a large map is a change to a base, which is renewed once the changes have taken as much as it | 400 changes to a map of 4,000 shards write under a tenth of the bytes, in a unit test |
| A change records the commits of only the shards that it touches, unless a server came or went | Without it every change under load is as large as the map |
| A calm cluster is reviewed each heartbeat, and not every 10 ms | 0.16 to 0.23 of a core at 120 servers. The largest part left is the kernel waking it for 3,600 reports and pings a second |
| Opening a table as it is copies no map | Not timed by itself |

On four cores of a busy machine, before the flat step, `python benchmarks cost 800-tables` made its tables in 5.6 s and took the first step in 2.8 s.
Two other runs made them in 10 and 18 s: when the servers crowd the caller out, its pauses end the batches early.

**Not chosen.** Appending changes to each server's own map file would have touched the code for full disks and power cuts, and batches leave little to gain.
A fixed interval between maps keeps the square, since the number of saves and their size both grow. Sending tables on demand needs a signal from the data path.

**A wrong guess.** The first rule for calm could skip the review that follows a crash, if its driver ticked coarsely. A scenario of the simulator failed on it, and the first calm review is now never skipped.

**Left.** Every trainer opens every table by a call and a connection of its own, at 0.6 to 0.9 ms of the coordinator's time. For 2,000 trainers and 800 tables that is minutes, so it needs a call for many tables.
