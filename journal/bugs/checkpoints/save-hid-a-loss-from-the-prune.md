# A job's save let the last checkpoint before a loss be pruned

Found by an independent tester of [the fix before it](checkpoint-hid-an-accepted-loss.md).

**How it showed.** The first checkpoint after an accepted loss was that of `embank.torch.save`. The next prune removed the last one before the loss at once.

**The cause.** A job's save is never refused for what the latest checkpoint has, so it did not read that one, and did not hold it either.

**The fix.** It reads it for the hold.

**What it cost.** One more read of a manifest for each save.

**The test.** `test_it_does_so_too_if_the_first_after_the_loss_...` in `tests/checkpoints/test_accepted_loss.py`.
