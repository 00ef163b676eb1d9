# Telling failures apart

**The problem.** The first version had one signal, a second of silence on a TCP connection, and one answer to it, a
new pair and a new copy. That was too slow for a crash, blind to a hung process, and far too quick on a bad link. It
also called a shard healthy while its backup still had minutes of log to replay. No update was ever lost by any of
this, but training stopped.

The simulator had missed it all. Its network lost whole messages but never stood still, its processes paused only as
a whole, and no check asked how long a "healthy" backup would need to take over.

## The result

`make bench-failure-detection`: five servers, six workers and no cache. These are development builds on a machine
whose load was two to three times its cores, so the ordinary longest step was 10 to 120 ms. Two runs of each failure.

| Longest step when a primary… | Before | After |
|---|--:|--:|
| is killed | 0.95 and 1.04 s | 0.18 and 0.20 s |
| is stopped in order | 0.07 and 0.09 s | 0.06 and 0.07 s |
| is paused | 1.07 and 1.07 s | 1.03 and 1.11 s |
| loses its machine | 0.98 and 1.08 s | 1.07 and 1.07 s |
| has its data threads hang | Until they were released | 4.1 and 4.1 s |

| Changes of pair on a shared link of 100 Mbit/s | Before | After |
|---|--:|--:|
| Saturated, and dropping a fifth of its packets at random | 832 in 100 s | None in 600 s |
| Only saturated, with a queue of 16 KB | None in 100 s | None in 100 s |

The second line failed to provoke the old code, so it proves nothing. On the first, training crawls either way, at about
0.4 steps a second: what is gained is that no copy is deleted or sent again meanwhile. The default number of shards
doubled between the two columns.

Measured again later with release builds, on a machine with about as many busy threads as cores. Three runs of each:

| Longest step when a primary… | Measured | Aim |
|---|--:|--:|
| is killed | 0.15 to 0.16 s | 0.3 s |
| is stopped in order | 0.03 to 0.05 s | 0.1 s |
| loses its machine | 1.01 to 1.06 s | 1.5 s |
| is paused | 1.04 to 1.08 s | 3 s |
| has its data threads hang | 4.1 to 4.2 s | 6 s |

Ten more minutes on the lossy link changed no pair either. Its longest step was 37 s, which is TCP's backing off.

## A crash: act at once, and keep the lease short

When a server's connection ends, the coordinator dials it. A refusal starts the failover 50 ms later. That wait
shows whether the whole cluster is being stopped, in which case nothing should move.

A refusal proves nothing, since a firewall refuses too, so the next primary must still wait out the lease. That was
0.8 s. We considered three ways to shorten the wait:

- **No lease:** confirm every read with the backup. It adds a round trip to every lookup, to help a rare event.
- **A fixed short lease.** On a congested link it would always have lapsed, and every read would pay that round trip.
- **A lease that follows the link,** which we chose: 0.15 s plus twice the recent round trip, up to the old 0.8 s. The
  primary names the length in each message, and the backup never shortens what it has granted.

## A bad link: ask with something that is not TCP

After four losses in a row TCP stands still for 3 s, and at a loss of a fifth that happens all the time. A longer
timeout would only make every real failover as slow. So servers also ping the coordinators and their followers over UDP.
Answered pings excuse a silent connection for up to 30 s. They can only delay a failover, so where UDP is blocked
the cluster behaves as before.

The simulator, given a network that retransmits as TCP does, found three mistakes in the first attempt:

- **Ten pings a second were too few.** A ping and its answer both get through 64% of the time, so ten in a row fail once
  in 27,000 tries, and ten minutes hold that many. With twenty it is once in a billion.
- **One wrong guess became thirty changes of pair.** A server that lacked the newest map for a second counted as
  unwell, and each change made a newer map. Answered pings now excuse that too.
- **A shard was called lost** while its restarted holder pinged and its reports were held up. Before, a server was
  either reporting or dead.

## A hung process: watch the replicas, not the heartbeat

Heartbeats come from a thread that takes no replica's lock, so that a busy server is not taken for dead. That also kept
a deadlocked one alive for ever. Each replica now notes when it last ran, and the server reports itself hung if one has
not for 4 s. Time for which the whole process was paused does not count. Testing that showed that a cluster which was
paused as a whole, as a suspended laptop is, blamed its backups on waking; it now waits a second.

A process that is paused entirely is still replaced after 1 s, as a dead machine is. Telling those two apart would only
make the stall longer, now that a wrong guess is cheap.

## Healthy means that the backup could take over

The map used to count a backup once it had the rows. It now also has to have applied what was committed a moment ago.
Readiness probes and drains follow the map, so a rolling update waits for that too. A primary that gets SIGTERM
serves on while its backup replays, and `embank status` shows the phase, the share done and the time left.

## A wrong guess, and a server that comes back

A new backup takes the log at once, but its rows wait for half the time that the copy will take, and 10 s at most. A holder
that was only paused is back by then, and no row is copied. A copy that fails or is not acknowledged backs off.
One simulated seed in 5,000 also found an older way to be stuck: if a copy's first chunk was lost and the follower's log then
started further on, the same useless copy was offered for ever. It now starts anew.

A server that *crashed* is another matter. The copy used to wait for it for as long as it took, on the theory that its own disk
is the quicker source. It is not. `benchmarks/rebuild.py` as it was at `b2497cf` ([rebuild](rebuild.md) has the sequel), with 4 million rows of 64 floats under load:

| Two whole copies again, after | With its disk | With its disk wiped |
|---|--:|--:|
| The copy waits for the returning server | 22.6 and 37.2 s | 12.3 s |
| It waits only as long as it would itself take | 15.5 and 16.8 s | 12.5 and 12.6 s |
| The same, once rows were kept in extents and the log was short | 12.6 and 14.0 s | 11.9 and 11.9 s |

With segments, the returning server read its rows at 200 MB/s and replayed its log at 400 MB/s, since the one disk thread took a few
reads between syncs of the log that it was also receiving. So both now race, and the returning server still takes its
place back when it has caught up. That bounds the harm; only a faster restart can remove it. A server that returns
after the new backup has caught up has its old copy deleted, and gets a new one.

The same benchmark stops the primary as soon as the status says healthy. Once that stalled training for 2.5 s. The likely cause was that
the next backup was still deleting gigabytes of its retired copy of that shard, so a replica now opens first. Since
then the longest step was 0.05 to 0.25 s in eight runs, on that busy machine: not yet the 0.1 s that we want.
Training kept 66% to 103% of its speed during the rebuild.
