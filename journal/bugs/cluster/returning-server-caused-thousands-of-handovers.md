# A server that came back empty caused thousands of handovers

## How it showed

With 120 servers and 4,000 shards, `benchmarks control` timed out. One restart took 89 s to settle, and the logs had about 2,100 changes of pairs, where a server holds 67 copies.

## The cause

A chain of handovers began at the first server that had two primaries more than the emptiest. So the first few servers gave too many, and took them back from their neighbours,
who took them from theirs. `ab2880d4` has the same rule. With one or two primaries on a server, as in the older tests, it cannot show.

## The fix

The search starts from all the busiest servers at once. In a model of the coordinator, the handovers for one returning server fell to the least possible:

| Shards, servers | Before | After |
|---|--:|--:|
| 480, 120 | 6 | 4 |
| 480, 30 | 70 | 16 |
| 1,200, 40 | 156 | 30 |

In one run of `benchmarks control --restarts 3`, on another machine than the 89 s, a restart then took 9.6 s.

## The test

`a_server_that_returns_empty_gets_its_primaries_by_one_handover_each` in `crates/placement/tests/decisions.rs`.
