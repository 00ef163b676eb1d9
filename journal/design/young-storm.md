# The storm misses its mark while the table is young

`benchmarks/scale.py` asks that rows which are in every batch move at most a quarter as often as with no cache, after 300 steps and again after 2,000.
With 500 workers and 1,000 hot rows it gave 0.33 and 0.125, and no document reported the first.

**The cause is the [rule for leases](../../docs/internals/rounds.md).** A row's batch is `slack x sqrt(hosts x past)` over a constant. If every host uses it in every step, `past` is
hosts times steps and its pace is the number of hosts. So its period grows with the root of the steps, whatever the number of hosts. Five workers with separate caches,
10,000 hot rows and eight shards show the same. Each figure is one run, over 60 steps:

| From step | 100 | 300 | 600 | 1,200 |
|---|--:|--:|--:|--:|
| Hot rows moved, against no cache | 0.66 | 0.38 | 0.25 | 0.15 |

Nothing is lost or stale, and the frames do not grow. Longer leases for young rows would cost model quality, which is what the rule protects, and a resumed job keeps the leases that its rows have earned.
The rule and the script's mark both stay as they are, so that line of the script fails. [performance.md](performance-of-0.2.md#three-failures-that-show-only-at-scale) now says so.
