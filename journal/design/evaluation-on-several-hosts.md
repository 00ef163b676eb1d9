# Evaluation on several hosts lacks held gradients

Evaluation reads the servers, so it misses what the hosts' caches hold under leases. In the case that showed it,
a drain after 300 steps moves the outputs by 0.0028. The guide also promises that one rank may evaluate alone, and that evaluation does not change training.
Two fixes were built, each a few lines in `_fetch` of `torch/tensors/_lookup.py`. Both broke one of those promises, so it is now [a stated limit](../../docs/reference/guarantees.md#evaluation-on-several-hosts).

| Option | The case | What it breaks |
|---|---|---|
| The first lookup of an evaluation holds a `RollCall` for 1 s, and drains if all ranks come | No gap. With one rank 2 s late, 0.0028 again | A drain ends leases early, so both tests that evaluation changes no bit fail. The bits would also depend on timing |
| That lookup calls `refuse_stale_copy`, as a copy does | Raises | Every validation between steps raises, so the same two tests fail. A rank that evaluates alone cannot drain |
| Each host flushes before it reads | Not built | It brings none of the other hosts' gradients, and changes the bits |
| A preview of the drain | Not built | Nothing, but it is a new protocol |

Only the preview can keep all three promises. A shard would ask every host for its held gradients of the rows that are read, and step scratch copies in the order
of their leases. Hosts answer no requests today, no shard knows who caches what, and each batch of an evaluation would wait for all hosts.

## A third fix: hosts hold no gradients

A synchronous host pushed every gradient in its own step, as it does under a weight decay. The commit "Try write-through leases, and copies that outlive a drain" has it.
The case then had no gap, and both tests that evaluation changes no bit passed. But it is the end of the cache, so it was taken out.

| Four hosts, Zipf ids, the last 500 of 3,000 steps, one run | Rows pushed | Rows pulled | Log loss |
|---|---|---|---|
| Leases | 564,000 | 565,000 | 0.5558 |
| No held gradients | 980,000 | 979,000 | 0.5560 |
| Each host's distinct rows | 979,000 | 979,000 | |

The pulls rose only because a copy is kept for as long as its row holds a gradient, which could be changed. The pushes cannot. `slack=0` already offers exact evaluation at that price.

## Why there is no other way

Take two runs that differ only in one gradient of host B, which B still holds. The servers and host A have had the same messages in both, but the right answers to A's evaluation differ.
So a design that never answers wrongly must do one of three things:

1. Have B send something for every gradient in its own step. That is the third fix, and gives up the buffering of writes.
2. Have A's evaluation refuse. That is the second.
3. Have it hear from B. If the shards apply what B sends, a lease ends early and training gets other bits, which is the first fix. If they do not, it is the preview.

So the preview is the only fix that keeps every promise. It is possible, and was not built. Evaluation would then stop while any host is paused or dead, where today it goes on.

## The decision

It is a limit of the design, and was not fixed. Holding gradients is what saves the traffic, and evaluation sees the very model that training sees. On the `f32` wire the outputs of `eval()` and `train()` are equal to the bit in each of 200 steps on two hosts.
`python benchmarks evaluation` measures what a drain changes in the held-out loss. The guarantees have its figures.
