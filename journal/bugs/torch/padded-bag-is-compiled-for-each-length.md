# A compiled `EmbeddingBag` with `padding_idx` was compiled anew for each number of ids

**How it showed.** Found by an independent tester of the clients. Under `fullgraph=True` the ninth different number of ids raised `FailOnRecompileLimitHit`. The plain module compiles twice.

**The cause.** The compiled path pools one row for each id. Given a `padding_idx`, PyTorch fixes the height of that weight, which for a plain module never changes.

**The fix.** It gives none. Padding gets a row of zeros, or of minus infinity for `max`, and a second pooling counts each bag's other ids for `mean` and `max`.

**The test.** `test_a_compiled_bag_with_padding_takes_any_number_of_ids` in `tests/pytorch/test_modules.py`.
