# A job that waited for a missing host blocked other jobs

**How it showed.** One host of a synchronous job had handed over 14 MB a shard, and the other never came. Every other job on those shards got `Unavailable`.

**The cause.** A shard opened no round while its open ones held over 8 to 64 MiB, whatever memory was free, and no timer ends a synchronous round.
The reads that wait for a round had a shared bound of the same size, which a stalled job could fill too.

**The fix.** Open rounds share the shard's spare memory, the oldest first, and their parts may take a quarter of it (`Rounds::make_room`). So a stalled job is usually in nobody's way.
If room is short, a round that has waited for a second is *set aside*: its rows are dropped, but it keeps its hosts and goes on telling them whom it waits for.
When it is complete, or a host peeks at it, all its hosts are refused as busy and send their parts again. Its patience then doubles, so that slow hosts still get in together.
Reads that wait for a stalled round are moved to a bound of their own.

Simply dropping the round was rejected: its hosts would send it again within 64 ms, and take the room back.

**What it cost.** When memory is that short, the stalled job sends one step twice, and another job's step may wait for the second that it takes to tell a stalled round from a busy one.

A round that is refused for room is sent again and again: three large jobs on servers of 150 MiB sent two to six times their usual bytes, and got the same bits.

**A corner, fixed later.** A round that exceeded the spare memory was refused as full, and the stalled rounds stayed. But a large server counts their rows against its budget, so they could be all that it lacked. They are now set aside then too.

**The tests.** `crates/replica/tests/rounds/stalled.rs`, `test_a_job_steps_beside_large_rounds_that_stay_open` in `tests/jobs/test_large_steps.py`, and the first in `tests/cluster/test_shared_room.py`.
The simulator's mode `rivals` has rounds refused and set aside under all its faults, and compares the bits with a calm run's.
