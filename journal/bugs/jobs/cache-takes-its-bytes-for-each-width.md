# A cache took half of its `bytes` again for each row width

**How it showed.** A client with `bytes="64MiB"` trained twelve tables of different widths in turn, and grew by several times that.

**The cause.** Each width has a pool of buffers, which kept its largest size as long as one row was left in it.

**The fix.** When the pools together are an eighth larger than was ever in use at once, and over a seventh of `bytes`, the buffers move to the front of their pools and the pages behind them are given back.
That is done in place, so it needs no more memory meanwhile. A cache of one width never gets there.

Entries cannot move, since so much names them. Those that many narrow rows left behind took a cache of wide rows a fifth over its `bytes`, so they now count against it.

**The cost.** Two additions for each buffer that is taken, and a pass over a shard's entries for each packing. Neither was timed. A cache that was once full of very narrow rows
keeps fewer wide ones from then on. A job whose caches are full of several widths may hold other rows back than it did, and so give other bits.

**The test.** `test_tables_of_many_widths_share_the_caches_bytes` and the two after it in `tests/cache/test_memory.py`, and the unit test in `crates/cache/src/shard/buffers.rs`.
