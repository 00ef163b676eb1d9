# After a failover, workers were locked out at the cap on connections

**Found by** a review of 0.5.

**How it showed.** 800 workers with four cache threads each trained on four servers. After one restart, most of their calls timed out, and the status was healthy.

**Cause.** A cache deals the shards to its threads by the primaries of its first routes. Once shards have moved, every thread needs most servers. A server of up to 32 GiB took 2,048 connections, since each may hold 64 KiB in each direction outside the pools.

**Fix.** Every server takes 16,384, which is 2,000 workers with four threads that all reconnect. Beyond the number that its budget has room for, the connections share those allowances, down to 8 KiB each, and larger frames go through the pools. The status names a server that has turned a worker away in the last 30 s. The sizing guide asked for 2 open files for each trainer, and now asks for 10.

Dealing the shards anew would have kept one connection for each server, but a thread owns its shards' cached rows and held gradients, which would all have to move.

**Cost.** A connection's own state is not shared, so a crowd takes more memory than before. The server counts that against `--memory`.

**Test.** `test_a_small_server_takes_a_connection_from_every_thread_of_a_thousand_workers` and `test_a_server_keeps_descriptors_for_its_own_files` in `tests/cluster/test_connections.py`.
