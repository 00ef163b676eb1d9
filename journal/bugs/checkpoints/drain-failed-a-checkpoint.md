# A drain made a running checkpoint fail

**How it showed.** Checkpoints that ran beside `embank drain` raised `Unavailable: its primary changed` within 50 ms, in 13 of 14 drains. It came with
[the fix for planned moves](../cluster/planned-move-needs-the-coordinator.md), and was never released.

**The cause.** An operator's call that the old primary refuses goes on to its successor. That began the snapshot there, but the caller kept its old routes. So it asked the old primary for the rows,
which did not know the job and answered that the snapshot was lost. That is an answer and no refusal, so the routes were never renewed, and all four attempts went the same way.

**The fix.** A server that is not the primary refuses a call for a job that it does not know, so the call goes on to the successor too. The caller also remembers a successor that has answered.

**The tests.** `crates/checkpoint/tests/old_routes.rs`. `test_checkpoints_go_on_while_primaries_are_drained` in `tests/cluster/test_moves.py` does it with real processes, and failed in one run of three without the fix.
