# Workers' connections used up a node's open files

## How it showed

With a hard limit of 1,024 open files and 1,100 idle workers, both servers of a shard stopped at their next log file, as if their disks had failed.
A crowded coordinator could not store a failover, nor let a server in.

## The cause

A server bounded trainers' connections by its memory alone, and those that count rows or make operators' calls not at all. A coordinator bounded none.

## The fix

`open_files.rs` divides the limit among handshakes, probes, checkpoints, the node's replicas or servers, and callers. `seats.rs` keeps callers within their part, which
shrinks when a server gets more shards. Trainers are refused at the bound. An eighth is kept for calls, where the oldest connection gives way, so that an operator always gets in.
A coordinator gives a trainer for whom it has no room the routes once, so that the trainer polls and still follows a failover.

A server whose limit was too low for its shards alone started well, and stopped once each replica had gone through a few log files. A coordinator now tells a joining server how many copies
to expect after the death of one other. If six files for each do not fit, its replicas keep two files open in place of four. Only if the copies that it has, or gets in a new cluster,
do not fit even so does it stop, with the limit to set and before it has taken or opened a shard. If only those after a death do not fit, it warns.
A replica closes no file with unsynced writes unless it syncs it first, and waits up to 5 s if the process has no handle to spare.

At first the server stopped whenever six files for each copy after a death did not fit. That refused clusters that had worked, such as 4,096 shards on three servers with a limit of 20,000, and `local()` with 256 shards and 1,024.

After several deaths a server could still be given more than that, and stop later with all of its shards. Each heartbeat now says how many copies it has files for, and no repair or move gives it more.
The status names the shards that wait for that reason.

## What it cost

A node turns trainers away before its files run out: with a limit of 1,024 and eight replicas, beyond about 530. A crowded server that gets more shards drops its newest trainers.
With sixteen it is 476, and a limit of 4,096 has room for 2,000.
A server whose limit was enough only for a short run no longer starts, and one with two files for each replica opens and syncs them more often. A shard that no server has the files for waits, though the files might have lasted a while.

## The test

`tests/cluster/test_connections.py`, those in `crates/node/src/seats.rs`, and `a_server_gets_no_more_copies_than_it_has_open_files_for` in `crates/placement/tests/decisions.rs`.
