# `save` refused a loader that `prefetch` never read

**Found by** a tester, in the first version of [positions](../../design/positions.md).

**How it showed.** The training set had a method of the trainer as its transform, and the trainer held a loader for validation.

**Cause.** The search for a hidden reader followed every reference.

**Fix.** It stops at the owner of a bound method, and at any object that holds an optimizer.

**Test.** `test_so_is_one_that_only_a_trainer_links_to_the_data_set` in `tests/pytorch/test_prefetch_position.py`.
