# `prefetch` ignored that a file was rewound

**How it showed.** Found by a model that tested this round's fixes. After `seek(0)`, a loop first got the batches that the last had read ahead. The iterator had also lost `close()`.

**The cause.** One queue served all loops over a loader that is its own iterator.

**The fix.** A new loop drops the queue if a file under the loader is no longer where it was left. Keeping it only for generators was rejected: a `map` would lose batches again.

**What it cost.** A `tell()` for each batch. A file that the loader reaches through other objects than iterators goes unseen.

**The test.** `test_a_file_goes_on_until_it_is_rewound` and `test_a_pass_can_be_closed` in `tests/pytorch/test_prefetch_as_the_loader.py`.
