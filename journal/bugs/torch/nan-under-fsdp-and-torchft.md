# Under FSDP2 and torchft, a NaN on one rank was half applied

**Found by** a model that tested 0.5.

**How it showed.** Only the rank with the NaN raised. The other's rows stepped, and the two were a quorum apart from then on, until both timed out.

**Cause.** FSDP2's vote on sound gradients needs the job's exchange, which a job with `members` does not have.

**Fix.** The ranks of a replica group gather their verdicts, and the groups add them up through the manager, just before it commits. That is in the manager's `should_commit`, so it also holds where the program or `torchft.Optimizer` commits. Reporting an error to the manager would have needed no collective, but only one rank would have raised.

**Cost.** Two small collectives in each step, only under FSDP2 with `members`.

**Test.** `test_under_fsdp_a_nan_on_one_rank_raises_in_every_replica_and_moves_no_row` in `tests/pytorch/test_torchft.py`.

**What its tester found.** A loop that commits by hand before `scaler.step` had its scaled gradients voted on, so an ordinary overflow raised. The manager's `Quorums` now hears from `GradScaler.scale` that a scaler judges the gradients.
