# Faults that stop halfway

**The problem.** A review of `9f143e4` from outside found seven defects in the cluster and its client. None lost an acknowledged update.
Most were a fault in a weaker form than the tests knew: a disk that reads all files but one, a disk that is slow but not stalled, a
partition that meets a large push. The times below come from a machine with two to three times as many busy threads as cores.

| Defect | Before | After | Why the tests had missed it |
|---|---|---|---|
| One file gives EIO | The server exited at every start | The rows come from the other server | The simulated disk flips bits and fails writes, but never fails a read |
| Opening a table with no `staleness` | It undid 22 to 26 of 50 concurrent changes | None of 50 | Tests changed the bounds and opened the table in turn, never at once |
| One disk of four takes 2 s for a sync | 43 steps/s fell to 4 for good, with no advice | 40 fell to 4, and was back after 10 to 15 s | Slow disks were injected, but the checks ask only for some progress. One scenario even calls 2 s "not so slow that it is given up" |
| A cut of 15 s meets a push of 5 MB | The trainer waited 11.5 s after the healing | 0.3 s | The simulator has no TCP sockets, and no test of a partition sent megabytes at once |
| A full disk, and little room on the others | A healthy shard became `degraded` | It stays where it is | The simulator's servers run short of memory by degrees, but their disks are either full or ample |
| A signal during the first call with an array | `PanicException` | The handler's exception | It can happen for a moment once in a process, and the tests of Ctrl-C had made other calls first |
| A crash of a server with 6.8 GiB | A stall of 0.18 to 0.41 s | The same, and documented | Failover was timed only on small servers |

## A bad sector

The scrub takes any error for damage. A restart cannot, because a damaged replica's files are later overwritten: a wrong owner or
a lack of file handles must not cost a sound copy. So the line is drawn where the code knows the difference. An error from reading a file that
has opened is damage. An error from opening, listing or syncing still stops the server. So does an unreadable `identity` file, since
the remedy there is to set all replicas aside, which is too much to do unasked for an error that may pass.

## Opening a table

The client read the settings, filled in the missing arguments, and sent them all. The coordinator lacked one fact, which only the caller has:
whether any bounds were given. The call now carries that. `Table.reopen` and an unpickled table's first call had the same race.

## A slow disk

Each replica now reports how long its oldest sync has been waited for, and the coordinator keeps a balance for each server that rises while
that is over 0.25 s and falls otherwise. We considered three responses.

- **Lower the limit of 8 s** at which a disk counts as stalled. That replaces the server at once, so its shards have one whole copy until they are
  rebuilt. It is too high a price for a guess about speed.
- **Only warn.** The job then crawls until somebody reads the status.
- **Move its shards as a drain does,** which we chose. Both copies stay whole, room is reserved first, and a wrong guess costs only the copying.
  Nothing moves if half of the servers are slow, since the cause is then the load.

An emptied server makes no syncs, so nothing shows whether it has recovered. A probe would not either, if the disk is slow only under load.
**Our first answer was wrong:** `ca5e73d` avoided such a server for ten minutes, and the simulator failed it at seed 125 of the shared caches,
where a disk recovers and its server then stands empty. The server is now avoided for as long as its trouble has lasted, from 30 s to ten minutes.
That seed passes unchanged, as did 3,400 seeds of three kinds. In five minutes with a disk that stayed slow, no five seconds after the relief fell below 37 steps/s.
Those shards were tiny. With large ones the job stays slow until the last has been copied, which we have not timed.

## A partition under a large push

A connection is given up after 4 s of silence, plus 4 s for each megabyte sent, so that a slow link can finish. In a partition that allowance
left the recovery to TCP, whose timer doubles at every try. Silence cannot tell a slow link from a cut one.

- **`TCP_USER_TIMEOUT`,** which links between servers use, would be one line. But Linux also applies it to a peer that is reachable and does not read,
  which is how a server with full buffers makes large frames take turns. We did not try it, and a test now pins that such a server is waited for.
- **`TCP_INFO`** has the answer, but needs `unsafe` and Linux.
- **Ask:** if only the allowance excuses the silence, open a second connection. The server's kernel accepts it however busy the process is. If none gets through in
  4 s, the first is given up. Small pushes never cause such a probe.

After cuts of 7 to 30 s with 5 or 26 MB on the way, `flush` returned 0.1 to 0.4 s after the healing, in one run of each of four cases.

## A connection that is dead at one end

The audit later found reads of 800 KB stuck for 2.8 to 5.1 s after a fault had healed. That fault resets the server's end of a connection and tells the worker
nothing. The worker's request had been acknowledged, so it had nothing to send that would draw a reset. It sat out the 4 s and the allowance for what it had sent.
The probe above did not help, since it asks whether the server can be reached, not whether this connection lives.

Reading the code showed a second hole. Any whole frame clears the deadline, even if more replies are owed. A cut between two replies was thus left to the server's backed-off timer.

A shorter timeout would redial busy servers, and the connection does not know which replies are owed. But the kernel can ask about this very connection. So a worker now keeps the
handshake's TCP keepalive: a probe after each quiet second, and a new connection after three go unanswered. A paused server's kernel answers them, so it is still waited for.

| The wait after the healing | Before | After |
|---|---|---|
| The server's end is reset | 5.5 s in 13 runs of 15, and 1.0 to 1.1 s in two | 1.0 s in 6 runs |
| A cut of 7.5 s between two replies | 5.6 to 5.8 s in 4 runs | 0.7 to 0.8 s in 6 runs |

The price is one empty packet each way in a second on an idle connection. A link that loses 30% of its packets each way fails three probes in a row about one time in eight,
and is then dialled again. We have not measured either cost on a large cluster.

## A full disk

Choosing a shard's next pair ranked a backup with a full disk below one with no room for the rows. So it traded a whole copy for a log, to
keep writes going. The runbook promised the opposite, and the ranking now follows the runbook. A disk so full that a sync hangs for 8 s still counts as failed.

## The stall after a large server's crash

The guess was that the kernel frees a process's memory before it closes its sockets. A plain Python process confirms it. Its socket closed 3 ms after SIGKILL when it was
empty, 0.3 to 0.5 s after with 2 GiB, and 1.1 to 1.4 s after with 6 GiB, or 0.04 s if those were huge pages (two runs each). The rows already ask for huge pages where those are cheap.
Closing the sockets sooner would take a second process that shares the server's memory. That is not cheap, and the failure timeout bounds the stall at about 1.1 s anyway. So it is only documented.

## Stored bytes

A field's number is its place in its struct, and every test wrote and read with the same build. So swapping two fields passed them all. A catalog and a map are now
kept twice, as JSON and as bytes. The test also demands that every two fields of a struct differ somewhere in the sample, or a swap of those two would still pass.
The pinned bytes are those of `9f143e4`. Swapping `read_bound` with `write_bound` fails the catalog's test, and swapping two of a placement's flags fails the map's.
