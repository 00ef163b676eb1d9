# Under `Join`, the rank with less data skipped unseen batches

**Found by** a tester, in the first version of [positions](../../design/positions.md).

**How it showed.** It had had 25 batches, and passed over 45.

**Cause.** The ranks of a synchronous job shared one position.

**Fix.** Under `Join` each has its own. That adds about 8 bytes for each further trainer of a host.

**Test.** `test_under_join_each_rank_skips_its_own_batches` in `tests/pytorch/test_skipping_ahead.py`.
