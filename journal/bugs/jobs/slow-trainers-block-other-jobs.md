# A few trainers on a slow link blocked other jobs

**How it showed.** Five trainers behind 2 Mbit/s each pushed 15 MB. A job on another machine could not save 256 KB, and got `Unavailable`.

**The cause.** A large frame took its whole length from the server's pool when its header came, and only a caller that moved no byte at all was disconnected.
Slow readers could fill the pool for replies in the same way. And a frame was not read at all while its connection's replies were being written.

**The fix.** Slow callers get half of each pool, its *slow lane* (`crates/node/src/server/buffers.rs`). A frame's speed is judged every 50 ms. If its rest would take over a second, and the lane is full, it gives its room back,
keeps the bytes that have come, and waits for the lane. Since its sender may only have paused, it is tried again after 0.2 s, 0.8 s, 3.2 s and so on.
A reply that takes over a second needs room in its lane too. Without any, its reader is disconnected if others wait. Frames are read while replies are written.
A shard keeps the reads that wait for room for their replies under a bound of their own, so a slow reader's do not keep others' out.
The other job's longest flush is now 0.1 s.

**What it cost.** Half as many slow frames arrive at once: on the smallest server, two of the largest size. The beginnings of waiting frames may take half a pool more, and a caller beyond that is disconnected while others wait.
Slow readers beyond their lane have to ask again: ten hosts that each read 15 MB through one link of 80 Mbit/s, from a server of 4 GiB, took 27 s where they had taken 16. Their pushes took 16 s, as before.
A quick caller still waits for as long as it takes to tell: 50 ms for each poolful of slow frames, and a second for slow replies.

**The tests.** The first two in `crates/cli/tests/memory_budget/slow_callers.rs`, the last in `crates/replica/tests/rounds/stalled.rs`, and the second in `tests/cluster/test_shared_room.py`.
