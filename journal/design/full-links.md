# Keeping the links full, and the late read short

*Superseded by [planned-host](planned-host.md). The design described here was last in `9f143e4`.*

**The problem.** On the [scoreboard](scoreboard.md) the servers' links stood 31% to 63% idle, although they were the limit. We had blamed an
overloaded machine, and then the barrier. A trace of one agent's frames showed the cause: a step was a chain, and each part used only one direction.

1. The host sends the step's push, with the late read and the prefetch behind it in the same frame.
2. The primary has to have the whole frame before it sends any of it to the backup.
3. The late read waits for that commit, and its answer then queues behind the prefetched rows.
4. The model computes, and all links rest.

The late read is there so that a step sees the last step's updates of the hot rows. Those are a ninth of the push. It was waiting for the other eight ninths.

## What we tried

All runs: `shop`, `int8`, 32 workers on 4 hosts, a barrier, and 4 servers on links of 150 Mbit/s, on 8 cores. Links count as full at 95%, because of
headers. The PyTorch RPC peer, four batches ahead, used 84%. Each figure is one run.

| Option | Thousand samples/s | Inward links used |
|---|--:|--:|
| One push, as before | 61.8, 60.7, 57.4 | 66%, 66%, 63% |
| A. The hot rows' push and all reads in a first frame, and the cold rows straight after it (`c47b298`) | 69.7, 73.7 | 75%, 80% |
| The same under CUBIC, in place of BBR | 78.9 | 86% |
| B. The cold rows and the prefetch leave only when the late reads are answered, in one frame | 70.3 | 77% |
| B, but the prefetch goes with the late read | 66.7 | 74% |
| B, with the prefetch in a frame of its own | 73.3 | 81% |
| **B, with a frame for each large push too** | 75.9, 74.4, 78.8 | 84%, 82%, 84% |
| The same under CUBIC | 75.5, 75.8 | 83%, 84% |

A and B fill the links about equally. We kept B because of the case that matters more: a model that takes longer than its traffic. Under A the late
read crosses links that its own step has just filled, and took 40 to 125 ms. Under B it finds them empty. B also did not depend on TCP's congestion control.
`clicks` gained as much: 68.7 against 53.5.

## What a late read takes

`python benchmarks/late_reads.py` repeats this. The links' own queues hold 100 ms. The control differs only in pushing all rows at once. Percentiles come
from a histogram with powers of two, so they are upper limits. Where there are two figures they are two runs, and other jobs shared the machine.

| Links | | Mean, ms | p99 under, ms | A step's median wait, ms | Thousand samples/s | Log loss |
|---|---|--:|--:|--:|--:|--:|
| Idle (10 Gbit/s), a model of 100 ms | **Cold rows give way** | 3.8, 5.7 | 16, 33 | 34, 50 | 118, 104 | 0.52306, 0.52316 |
| | Control | 20 | 66 | 60 | 98 | 0.52303 |
| Two thirds full, a model of 200 ms | **Cold rows give way** | 6.4, 11 | 33, 131 | 37, 58 | 66, 57 | 0.52311, 0.52322 |
| | Control | 158 | 262 | 241 | 36 | 0.52302 |
| Full, no model | **Cold rows give way** | 98, 96 | 262, 262 | 198, 196 | 79, 79 | 0.52310, 0.52314 |
| | Control | 156 | 262 | 234 | 67 | 0.52303 |

Our aim was a p99 under three times the idle one, plus the link's own queue: 150 to 200 ms here. **That holds while the links have any room, and is not
shown when they have none.** A late read then waits until the step before has drained, which is how a job that outruns its network is slowed down. A second
connection would not change that, since a writer's pushes are applied in order. It would only move the wait to the prefetch.

## What it costs

- **About 0.02% of log loss** on these runs. A late read that used to take 150 ms saw the other hosts' pushes of the same step by accident. One that takes 5 ms
  misses those of a host that is later than that. The shard could wait for the others, but no worker may wait for another.
- **Frames.** A step now takes two frames to each server in place of one, and more if it sends that server over 256 KB. A step with fewer than 64 rows for each
  shard (`cold_push_rows`) is sent as before.
- One more push and log entry for each shard and step.

Failure detection has [pings of its own](failure-detection.md), and a backup's acknowledgements travel on a connection that carries no rows.
