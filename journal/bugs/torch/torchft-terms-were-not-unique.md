# Under torchft, two sets of seats could have one term

**How it showed.** Found by a model that tested torchft jobs. Beside spares, a host that joined ended another with `UpdatesLost`, and a committed step was missing from the rows. A frozen host of an earlier run ended every host of the restarted one.

**The cause.** The term was the quorum's id and the number of participants. With spares that number stays the same while seats move, and each lighthouse counts from 1.

**The fix.** The term is a hash of the quorum's id, its replicas' ids, which have a random part, and how many are at the latest step (`Quorums.term`).

**What it cost.** One more regroup after a healing with spares or a synchronous quorum. It reads the manager's private client.

**The test.** The style `spares` and `test_two_runs_share_no_term_and_no_optimizer_resets_the_shared_state` in `tests/pytorch/test_torchft_newcomers.py`.
