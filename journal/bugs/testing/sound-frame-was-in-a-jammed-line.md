# A test's sound caller was in line when the line jammed

**Found by** `.ci/run` at `6778d184`. `many_large_frames_that_never_end_share_one_bound` failed once with a broken pipe, in the test's own `exchange`.

**The cause.** The test. When large frames stall, a server disconnects everyone who was in line as the stall began, and a real client comes back.
The test's caller speaks the protocol by hand and does not. It relied on the 24 stalled frames having stalled within 3 s, which a starved server does not manage.

**How I knew.** My first guess was slow senders. With senders that trickle for 4 s the test passed, since they move to the slow lane.
With the primary stopped for 2.98 s, it failed in 3 of 3 runs, at the same line and with the same error.

**The fix.** The test waits until each of the 24 senders has written its bytes or been disconnected, and then sleeps its 3 s as before. That wait has the test's usual limit, so a line that never moves still fails it.
The sound caller still has one attempt, and the bound on memory is the same. With the primary stopped, this passed in 3 of 3 runs.
