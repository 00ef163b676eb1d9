# Copies that do not fit, and machines that never return

Two ways in which the loss of one server stopped a cluster although no update was lost.

## A copy that does not fit

**The problem.** A reviewer filled six servers to 77% of their memory, as our own sizing guide allowed, and killed one.
The new backup filled up halfway through its copy and dropped it. The primary reported a follower that got nowhere, the
coordinator took that for a broken link, and then separated every *other* pair on the same two servers. That made
more copies that did not fit: 67 changes of pair in 95 s, and no redundancy ever again.

Placement had counted copies and never bytes. The simulator had a full server, but as a switch that a fault turned on
and off. Nothing that the cluster itself did could fill one, so the loop could not close.

**The options**, when the rows fit on no server:

| Option | Tried? | Verdict |
|---|---|---|
| Stop the shard until there is room | Reasoned only | Every step needs every shard, so this stops training |
| Let the primary acknowledge alone | Reasoned only | Breaks the first promise |
| Copy the rows to the backup's disk and not into its memory | Reasoned only | The best protection, and it would keep the log short. It needs a replica that can renew a segment without holding the rows, which the store cannot do |
| **A backup that takes only the log** | Built | Every new backup starts like that anyway. One flag in the map keeps it so |

Servers now report their free memory and disk, and each replica's size. A coordinator subtracts what the copies under
way will still take, and starts another only if a twentieth of the server's memory would be left. It stops one when half of
that is gone. Nothing about reservations is stored but the flag: the rest follows from the map and the reports, so a new
coordinator reaches the same sums. When room appears elsewhere, the shard moves there as a planned move does, with no stall.

I meant to trim the log of such a backup, since it grows for as long as the shard is degraded. But that log and the
dead server's disk together are the second copy, if the server was only away. So it stays, and the alert pages.

**Shards for each server.** A dead server's rows must fit in what the others have free, in whole shards. In the simulator,
with 12 servers and one killed, so many copies found no room:

| Shards for each server | Copies lost | At 70% full | 80% | 85% | 90% |
|---|--:|--:|--:|--:|--:|
| 1 | 2 | 2 | 2 | 2 | 2 |
| 2, the old default | 4 | 0 | 4 | 4 | 4 |
| **4** | 8 | 0 | **0** | 6 | 8 |
| 8 | 16 | 0 | 0 | 5 | 16 |

More shards cost processor time, since each has its own log and takes its own part of every step. Three alternating runs of
`embank bench --workload standin --servers 4 --shards N --workers 4 --steps 150`, on a machine so overloaded that samples
a second meant nothing. Held-out log loss was 0.559 to 0.560 in all:

| Shards for each server | Servers' CPU, s | Workers' CPU, s |
|---|--:|--:|
| 2 | 12.1, 10.5, 10.6 | 6.5, 5.9, 6.4 |
| 4 | 13.5, 11.2, 13.1 | 7.0, 6.1, 6.9 |
| 8 | 16.1, 13.5, 14.6 | 6.9, 5.9, 6.1 |

So the default is four: the fewest that heal at 80%, for 7% to 24% more of the servers' CPU than two. I did not measure
this at 120 servers, where each shard's part of a step is smaller and the cost is likely to be higher.

**What checks it.** `testing/sim/tests/no_room.rs` and `tests/cluster/test_no_room.py` stage both outcomes, the second on
twelve real servers. `make sim SIM='--mode little-memory --seeds 1200'` has no failure, with 2,895 copies that found no room.
No healthy pair loses a member. Once all is whole again a few swap their roles, to even out the primaries.

## A machine that never returns

**The problem.** After a power cut a shard waits for both its holders, because either disk may be old. If one machine
is gone for good, the only way on was `accept-loss`, which starts a new history and stops every trainer, although
the other disk is nearly always sound.

**What we did.** `embank forget SERVER` makes the coordinator treat that holder as one that has come back with an empty
disk. That adds no rule to eligibility, and the model checker already covers the case: one bad disk, and the other holder leads.
Doing it after a timeout instead would turn a slow boot into a bet on one disk, so a person has to say it.

What is given up is the check of the surviving disk against its peer. To keep some of it, the map now records a committed
position for each shard, about once a minute and whenever it changes anyway. A log that is shorter is refused, even by a
coordinator that has just started. That also narrows an older hole: two disks that were rolled back together, along with a
restart of the coordinators, used to go unnoticed however old they were, if the pair had not changed since.

## Our own HTTP server

The metrics and probes were served by a few lines of our own, which knew only `GET`. `hyper` was in the build already, for
S3, so using it added one small crate. The limit on callers and the timeout stay ours.
