# Workers that were paused in large calls held up other jobs

**Found by** a model that tested retention.

**How it showed.** 96 workers were paused while each read 16 MB. Another job's lookup then waited for 15 s or more. Paused pushes did the same.

**The cause.** A stall shows only once the caller has room in the server's buffers. That room then went to the next paused caller in line, for another second or two.

**The fix.** A place in line lapses, and only callers that are running come back. A read that has waited 1 s for room is refused as busy.
If a request stalls for 1 s and no other has arrived in the last half of that, all who were in line before the stall are disconnected.

**What it cost.** A sound caller in such a line sends its request again. The lookup now takes 0.6 s.

**The tests.** `test_paused_workers_hold_up_no_other_job`, of which only the reads failed before, and `frames_that_stall_together_do_not_each_get_a_turn`.
