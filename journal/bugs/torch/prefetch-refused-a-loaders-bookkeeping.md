# `prefetch` refused or slowed sound loaders after its check of reused batches was widened

**Found by** two models, each of which tested one attempt to catch [reused numbers](prefetch-missed-reused-numbers.md) and [tensors](prefetch-missed-reused-tensors.md).

**How it showed.** All these programs ran rightly in 0.3.

1. 4ee865e6 watched buffers and slots anywhere in a batch, and the batch's own numbers and strings. It refused new batches that referred to a loader which counted in an `array` or rebound a slot, and a batch on which the loader set a flag after yielding it.
2. e46126c5 added `_reuse.py`, which compared only parts that a later batch has too, and read a written large tensor whole. It refused batches that point into a large append-only tensor. A step took 237 ms in place of 0.6 if batches referred to a 256 MB tensor of which the loop wrote one row. It refused a loader that notes a number in a batch that it replays, and a loop that adds a key to an earlier batch of a cycle.

**Cause.** Both guessed which changes matter to the loop. A change alone does not show that: data and bookkeeping look alike.

**Fix.** Both are undone, and the check is that of 0.3. The two commits hold their code and tests.

**Cost.** What they caught gives later values in silence again, as in 0.3. It is a known issue.

**Tests.** `test_a_loader_may_keep_books_that_its_new_batches_refer_to` in `tests/pytorch/test_prefetch.py` fails with the first attempt. `test_a_loader_may_note_a_number_in_a_batch_that_it_replays` and `test_the_training_loop_may_add_a_key_to_an_earlier_batch_that_comes_again` fail with the second.
