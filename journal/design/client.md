# The client: one lock, one thread, one frame a step

*Superseded by [planned-host](planned-host.md). The design described here was last in `9f143e4`.*

**The problem.** A worker talks to up to 120 servers in every step, and a thousand workers may share one
machine. It must also send held gradients while the trainer is busy elsewhere, and leave a dead primary
that says nothing. So it needs a background thread, and the question is how little that thread can do.

## Who runs the cache

These were only reasoned about.

| Option | Why not |
|---|---|
| An actor: the thread owns the caches, and calls are messages | A lookup that hits, which is the point of the project, would cost two thread switches and a copy |
| Callers poll the sockets themselves, and the thread steps in when they are away | It saves one switch for each blocking lookup, but replies to a prefetch would be decoded in the lookup instead of behind the model's step |
| A thread for each server | 105,600 threads at 880 workers |

Chosen: the caches lie behind one lock. Callers run them and put requests straight into each
connection's queue; one thread owns the sockets, decodes replies and runs the timers.

## Two economies, measured

An update's pushes **linger** for 1 ms, so that they share a frame with the next step's reads. And a
blocked lookup is **woken only when the answer that it needs** has come, not at every frame (7ed4bbb; its
parent wakes at every frame). The variant without lingering was a one-line change in `Table::update`,
and was not committed.

Four runs of each, in turn, on 8 cores, in the `dev` profile:
`embank bench --workload standin --rows 1M --dim 16 --servers 32 --workers 4 --seconds 6 --warmup 30% --data /dev/shm`.
Thousand samples/s, median and range:

| | Frames to a server in a step | With prefetch and cache | `--prefetch 0 --no-cache` |
|---|---|---|---|
| Linger; wake at every frame | 1.04 to 1.10 | 217 (209 to 225) | 163 (157 to 170) |
| **Linger; wake when ready** | 1.03 to 1.09 | 234 (209 to 279) | 175 (160 to 181) |
| No linger; wake when ready | 2.00 to 2.05 | 225 (202 to 258) | 168 (161 to 171) |

The medians favour both, by 4% and 7%, but the ranges overlap: only the halving of frames is certain.
We had guessed that halving the frames would show plainly in the speed, and at 32 servers it does not.
Both stay, because what they save grows with the number of servers. The linger pays only if the next
call comes within the millisecond; a trainer that works longer in between sends two frames.

## Silence

A broken connection reports itself. The hard cases say nothing.

- **A primary that is paused or cut off.** The client does not wait for it. New routes drop the
  connection, and the caches send again whatever was unanswered.
- **A path that heals.** TCP's retransmission timer has by then grown to many seconds. So a server that
  owes an answer and is silent for 4 s, plus the time that the request would take at 250 kB/s, is dialled
  again. Without that allowance, a large push on a slow link would start again for ever.
- **A handshake that is lost.** This one we missed; see [security.md](security.md).
- **A coordinator that dies with the primary.** Its heartbeats stop, and after 1.5 s the client moves to
  the next. That, not the 1 s in which a server is declared dead, probably set the 2.2 s stall that we saw
  on destroying a machine that ran both.

## Python

- Arrays cross flat, and shapes are checked in Python, where the errors read best.
- A wait holds no GIL, but takes it every 50 ms to run signal handlers. After Ctrl-C, closing waits 2 s and not
  the whole timeout: whoever pressed it was most likely looking at a cluster that is down.
- Opening a table twice gives the same cache. With two, a worker would not read its own updates.
- `embank.local` is a child process running `embank up`, not a library mode. It is the same code as a
  real cluster, other processes can join it, and a pipe makes it die with its parent.
- Flushing at exit first rested on `atexit` alone. A late reading found that `multiprocessing`'s forked
  children skip it, so one that simply returned lost its buffered updates in silence. The test failed
  under `fork` and `forkserver` and passed under `spawn`; such children now get a finaliser too.
