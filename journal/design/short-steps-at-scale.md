# Short steps on a hundred machines

## The questions

One machine has run a host at full rate, a server at full rate, and 250 hosts with tiny batches ([the figures](speed-of-the-flat-step.md)). It cannot run them
all at once, and its links have no delay. That leaves three questions, which `python benchmarks machines` asks.

1. **What sets the pace of a short step among many machines?** 62 hosts of 8 workers and 8 cores, at batch 512, with a model of 43 ms and ids from 100 billion keys,
   on 30 servers of 4 cores. The mark is a third of `ab2880d4`'s time beyond the model on the same machines, and the goal is a step of 51 ms.
2. **Does the real PyTorch job scale?** 256 ranks beside all-to-all on equal hardware. The mark is twice its speed at 250 Mbit/s for every two ranks.
3. **What does a lost machine cost at peak?** The stall, the updates abandoned, and the time to regain two copies.

The first needs 93 machines and 620 cores. The others fit in that cluster.

The first runs left two more, since they showed one chain of stages that all wait for real links.

4. **Does the chain shorten** if a round's rows go to the backup early, or with more lanes or shards?
5. **What is the step at the target's two servers for each host?** That takes 120 servers for a few minutes.
