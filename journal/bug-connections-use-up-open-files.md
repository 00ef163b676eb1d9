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

## What it cost

A node turns trainers away before its files run out: with a limit of 1,024 and eight replicas, beyond about 530. A crowded server that gets more shards drops its newest trainers.
A server whose limit is too low for its shards alone still stops, and says why.

## The test

`tests/cluster/test_connections.py`, and those in `crates/node/src/seats.rs`.
