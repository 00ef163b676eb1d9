# A cache took half of its `bytes` again for each row width

**How it showed.** A client with `bytes="64MiB"` trained twelve tables of different widths in turn, and grew by several times that.

**The cause.** Each width has a pool of buffers, which kept its largest size as long as one row was left in it.

**The fix.** When the pools together are an eighth larger than their share of `bytes`, and than was ever in use at once, the buffers move to the front of their pools and the pages behind them are given back.
That is done in place, so it needs no more memory meanwhile. A cache of one width never gets there.

**The cost.** Two additions for each buffer that is taken, and a pass over a shard's entries for each packing. Neither was timed.

**The test.** `test_tables_of_many_widths_share_the_caches_bytes` in `tests/cache/test_memory.py`, and the unit test in `crates/cache/src/shard/buffers.rs`.
