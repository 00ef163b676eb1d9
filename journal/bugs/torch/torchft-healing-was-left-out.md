# Under torchft, a new host could keep its first dense weights

**How it showed.** Found by a model that tested torchft jobs. That happened in silence if the forward pass came before the wrapper's `zero_grad`, if the script registered any state, or if two optimizers shared a manager. Two hosts that started together left a host's ranks apart. A rank with no lookup hung a regroup.

**The cause.** Each optimizer followed the manager by itself. A second `start_quorum` made torchft forget the fetched state. The default state was registered only if there was no other. At step 0 torchft picks another source for each rank. The regroup was made at the first lookup.

**The fix.** `_quorums.py` gives a manager one quorum and one verdict a step, and regroups where the quorum starts. Each optimizer always registers its state, under its tables' names. At step 0 all ranks copy the replica that rank 0 does.

**What it cost.** `zero_grad` waits for the quorum, where the first lookup did. A model that the script registers too is sent twice in a healing.

**The test.** `test_a_new_replica_is_healed_or_refused_and_the_others_train_on` in `tests/pytorch/test_torchft_newcomers.py`.
