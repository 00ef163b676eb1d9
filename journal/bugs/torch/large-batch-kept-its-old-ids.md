# A large TorchRec batch that was edited in place was trained with its old ids

**Found by** a review of 0.5.

**How it showed.** With over 65,536 values in a batch, ids that the loop masked just before the forward pass were looked up and trained as they had been.

**Cause.** The batch had been parsed early, and a hash of at most 4,096 sampled values confirmed that it was unchanged.

**Fix.** The hash reads every byte, and has 64 bits in place of 32.

**Cost.** A batch that is read ahead is hashed twice. One hash, with its Python, on a busy machine (best of 20):

| Ids | Before | After |
|---|---|---|
| 13,312 | 10 µs | 16 µs |
| 81,920 | 18 µs | 47 µs |
| 819,200 | 57 µs | 342 µs |
| 8,192,000 | 67 µs | 3.4 ms |

That is about 20 GB/s, or 0.4 ns for each id. On a GPU the writes are still counted by PyTorch, which misses those through `.data`.

**Test.** `test_one_id_that_is_changed_in_a_large_batch_counts` in `tests/pytorch/with_torchrec/test_nothing_in_silence.py`.
