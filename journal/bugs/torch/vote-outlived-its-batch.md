# Under FSDP2, the batch after a failed step had no vote

**How it showed.** A lead of a model that tested the PyTorch layer. If the loop went on to another batch after `Unavailable`, an overflow in one rank's rows raised only there. The other ranks stepped.

**The cause.** The ranks' agreement was kept for a repeat of the step, whichever batch came next.

**The fix.** The next forward pass with gradients, which all ranks make, ends an agreement or an open vote.

**What it cost.** Nothing until a step fails.

**The test.** `test_the_batch_after_a_failed_push_has_a_vote_of_its_own` in `tests/pytorch/scenarios/test_refused_steps.py`.
