# A server that trainers could not reach stopped the job for good

**Found by** a model that tested the known issues.

**How it showed.** One server dropped the trainers' packets. No flush succeeded, and the status had no warning.

**The cause.** Nobody told the coordinators.

**The fix.** A worker that cannot connect to a primary for 8 s tells all of them, and repeats that until it can. The leader swaps that server's roles with its backups, and the status warns.
No copy moves, so one host with a bad network can do no more harm than a handover. Training went on after 17 s.

**What it cost.** A new call, `CannotReach`. A reader's token may not make it. A path from a worker that loses only large packets [has another cure](../../design/probing-with-full-packets.md).

**The test.** `test_a_server_that_the_trainer_cannot_reach_stops_leading` in `tests/cluster/test_bad_paths.py`.
