# A frame of many requests kept a server from answering anybody else

**How it showed.** `frames_of_tiny_reads_ahead_are_taken_no_faster_than_their_refusals` failed once on a busy machine. With 16 copies of it on one core it failed every time: a new connection's handshake timed out.

**The cause.** A connection handled all of a frame's requests without giving up its thread. Two frames of 750,000 requests kept both of the server's threads, for over ten seconds on a starved machine.
Handshakes, commits and heartbeats waited meanwhile.

**The fix.** `handle_frame` yields its thread every 5 ms.

**The test.** `a_write_is_committed_while_a_frame_of_many_requests_is_handled` in `crates/cli/tests/memory_budget/slow_callers.rs`. The first test is unchanged, and its 16 copies pass.
