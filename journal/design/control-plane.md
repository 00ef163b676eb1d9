# The control plane

Who decides which servers hold a shard, where that decision is kept, and how everyone hears of it.
The rules themselves are in [replication.md](replication.md); this is about the processes around them.

## The problem

Two copies of a shard cannot vote. When one falls silent, a third party has to say which of them goes on,
and has to say it once. That party must not be on the data path, since 880 workers would make it the
bottleneck. It must act within about a second. And a laptop must not need a second program for it.

## Where the map lives

| Option | Tried? | Verdict |
|---|---|---|
| Raft inside the coordinators | Reasoned only | One program fewer to run. But it is a second consensus protocol, with its own disks and membership changes, for a value of 20 kB that changes a few times a day |
| Each server holds an etcd lease, and watches etcd | Reasoned only | etcd's shortest lease is 2 s at its default settings, which is most of the 3 s that we allow a whole failover. It extends leases when its own leader changes. Every server would need etcd's credentials |
| **One value, changed by compare-and-swap; servers talk only to coordinators** | Built | The store needs two calls, `read` and `swap`. So a locked file does for `embank up`, in 40 lines, and both run the same coordinator |

The whole map is one key. With 120 servers and 240 shards it takes 19.7 kB. A key for each shard would make
writes smaller, but a failover changes several shards and a server's state together, and one swap cannot be
half done.

## How to talk to etcd

The usual client is gRPC, and needs `protoc` to build. We use the JSON gateway that etcd serves on the same
port, and poll: ten small reads a second from each coordinator. I did not build the gRPC variant. Polling has
no stream that can go stale, and each poll doubles as proof that the store is reachable. What it costs is that
a standby hears of a change up to 100 ms late. Servers do not wait for that, as the coordinator that made the
change tells them at once.

Two things came out of testing against real servers (etcd 3.5.1):

- Our own links speak TLS 1.3 only, and I gave etcd the same ciphers. It speaks 1.2 at most, and the
  coordinator waited for ever on "ProtocolVersion". No mock would have shown that.
- A login does not survive a restart of etcd, so the coordinator logs in again after any failure.

My first draft elected the deciding coordinator with an etcd lease. I deleted it before it ever ran, for the
reason above: a coordinator that dies with a primary would add its lease to the stall. The servers do it
instead, by saying in their reports that the leader has stopped answering. Swaps keep two leaders safe.

## What it costs at 120 servers

`embank up --servers 120 --shards 240` on one busy 32-core machine, one run each, with two light workers:

| | Map in a file | etcd, three coordinators |
|---|--:|--:|
| Until every shard serves | 1.1 s | 1.3 s |
| An idle coordinator | 0.15 cores | 0.13 leading, 0.06 standing by |
| An idle server | 0.007 cores, 11 MB | 0.008 cores, 12 MB |
| Longest step when a server is killed | 1.15 s | 1.31 s |

Workers are sent only the routes, and only when a primary moves. Servers are sent every map.

## How long a failover takes

`make bench-failover ARGS="--data /dev/shm"`: 4 servers, 8 shards, 2 million rows, and 4 workers flat out with no
cache, so that every step needs every shard. One 8-core virtual machine, three runs each, all verified.

| A server with two primaries is | Longest wait of any worker, ms | Two copies again after, s |
|---|--:|--:|
| left alone | 27, 34, 22 | |
| killed | 942, 943, 934 | 1.4 |
| paused | 935, 995, 995 | 1.5 |
| sent SIGTERM | 35, 42, 34 | 0.5 |
| killed together with the leading coordinator, on etcd | 1,028, 1,009, 1,000 | 1.4 to 1.5 |

Nearly all of it is the second of silence that counts as death. A killed process closes its connections, so
we could know at once; but its backup must still wait out the lease that it granted, which is 0.8 s, so I left
it at one rule for both.

## What went wrong

**A coordinator that knew it was behind still gave out its routes.** The test puts an old map back into etcd,
as restoring a backup would, and restarts the coordinator. It rightly refused to decide anything, and training
went on. But a *new* worker was sent to a server that had died since, and hung. I had thought of the map as the
coordinators' to give, when every server holds a copy that was once stored. Now a server that is sent an older
map answers with its own. That also gave a way out of a state that had none: `embank rewrite-map` writes the
newest map back, once every server that might have seen a newer one is there to say that it has not.

**Two small files had no second copy.** Logs and segments heal from a peer, but one flipped bit in a server's
identity kept it down until someone came, which the audit found within its first 200 faults. The same bit in
the file of the map would have ended the cluster. Both now hold their value twice. The audit then deleted the
identity outright; such a server now sets its replicas aside and joins as a new one.

**A full disk was fatal.** Servers refuse writes while less than a reserve is free, but another program can
take the reserve between two looks. A failed `write`, unlike a failed `fsync`, leaves no doubt about the file,
so the log now waits for room while reads go on. I considered a ballast file to delete in that moment; whatever
filled the disk would take that too.

**A clean stop covered up a crash.** With durability in memory, a restarted server vouches for its log only if
it stopped cleanly. So crash, start, Ctrl-C, start made a shard serve again with its tail lost, and Ctrl-C is
just what one does to a cluster that does not come up. I found it by rereading the code; the simulator had copied
the same rule. A stop now counts only if no shard still depends on the run that crashed.

**Status could run backwards**, when one command asked the leader and the next a standby. It broke the benchmark
above. A coordinator now reads the map before it answers, unless the store is silent.

## Smaller choices

- **Ids come from the store**, one swap for each new folder, so they are short and never reused. Random ids
  would need no swap, but operators have to type them.
- **A copied folder is refused** while its original is running. Two processes under one id would otherwise
  take turns at replacing each other in the map.
- **Ready means that no shard anywhere is short of a copy**, once since the server started. A restarted server
  often holds nothing at first, so "its own shards are whole" is true at once, and a rolling update would go on
  to stop the only full copy.
- **Children of `embank up` read a pipe from it**, and stop when that closes. Linux's parent-death signal
  fires when the parent *thread* ends, which a Python caller's thread may well do.

## Not solved

If etcd loses the map *and* every coordinator restarts before `embank rewrite-map`, they found a new cluster,
and refuse the old servers. Back etcd up: an old map is enough, as long as the servers keep running.
(Solved since: [lost-map](lost-map.md).)
