# The rival that users would really pick

**The problem.** Our headline was a lead of 1.4 to 2.5 times over a parameter server on PyTorch's RPC, with native workers. Few users would pick that
peer. They would shard the table over their trainers and use all-to-all, as TorchRec does. A prototype of such a job showed how little of the lead was left. These
are its figures for `9f143e4`, from one to three runs each, with DeepFM on 16 ranks and 4 hosts:

| Hosts' links | 250 Mbit/s | 1 Gbit/s | No cap |
|---|--:|--:|--:|
| embank over 8-bit all-to-all in two hops | 2.1 | 1.2 | 1.0 |
| The same with 8 ranks, and the servers on their hosts | 1.4 | 0.9 | |
| embank over free rows (with a cap, the servers have 250 Mbit/s) | | 0.66 to 0.74 | 0.68 |

So `make bench` is now that comparison. [Performance](performance-of-0.2.md#the-scoreboard) describes it.

## Which rival

| Option | Bytes a sample | |
|---|--:|---|
| The real TorchRec, with 16-bit rows | 5,372 | On CPUs it shards by table and removes no duplicates, so beating it on a slow link would prove little |
| Our own, 32 bits, two hops | 2,692 | The reference for the loss |
| Our own, 8 bits, one hop | 1,198 | Fewer exchanges, so it can win where bytes are cheap |
| **Our own, 8 bits, two hops** | **897** | A row crosses a host's link once for all its ranks |
| embank at `9f143e4`, `compact`, two copies | 616 | |

Those are all links' bytes over the first 40 steps of the scoreboard's job, of which the dense all-reduce is 166. Eight bits raised the held-out loss by 0.001%. The machine was
several times oversubscribed, so that run's speeds are not worth keeping. The scoreboard runs both forms, adds the 32-bit one where there is no cap, and shows the quickest.

**The prototype was too kind to us.** It fetched a batch's rows in the forward pass. But they depend only on the last step's push, so they can follow that push at once,
during the all-reduce, as ours do. The rival now does that, and stays exact. Expect our lead to be smaller than in the first table.

**It is checked twice.** With 32-bit rows its held-out logits equal those of plain PyTorch on the joint batch to within 1e-7 on `clicks`, and the tests allow 1e-4. They fail if
the next rows are fetched before the push. `make test-torchrec` holds it equal to sharded TorchRec too. That first failed by 0.2%, and we suspected the fused optimizer, which
proved exact in one process. TorchRec returns fields in the order of their owners, and we had dealt its tables to the hosts in turn, so the tower saw them shuffled.

**What it lacks.** With bags it fetches distinct rows, and does not pool them at their owners. By calculation, pooling for each host would send about as many bytes on `longtail`,
whose fields share one table. With a table for each field it would send far fewer, and our figure for bags says nothing about that case.

## The all-reduce

In the prototype, Gloo's ring took 18 ms more a step than four direct exchanges. On the oversubscribed machine, two alternating pairs of runs with free rows took
122 and 70 ms with the ring, and 47 and 29 ms without. That time hides a contender's rows, so every contender gets the direct form.
`--all-reduce ring` brings the ring back. `9f143e4` numbers a host's steps by counting collectives of all ranks, and the direct form has none, so `benchmarks/compat.py`
adds a broadcast of one number for that build. Without it the test of one host against plain PyTorch fails.

## The quality gate

The old trials had rates copied from grids that were searched by hand, and a schedule has a best rate of its own. So the gate now searches for the reference's best rate, in
steps of 1.41 and on seeds that it does not judge. Each line has a fixed number of pairs, since adding seeds until a line passes would bias it.

## Eighteen targets became one

`0791e18` is the last commit with the old scripts. Older entries name their commands.

| Then | Now: `make bench CASE=` |
|---|---|
| `bench-pytorch`, `torch-quality` | `scoreboard`, the default |
| `torch-step`, `torch-convert` | `step`, `convert` |
| `bench` | `native`. Its runs are in `results/native.csv`, which was `scoreboard.csv` |
| `bench-uncapped`, `bench-wire`, `bench-tls` | `uncapped`, `wire`, `tls`. With `native` they share one table of figures, in `results/speed.csv` |
| `quality`, `bench-labels` | `quality`, `labels` |
| `bench-failover`, `bench-failure-detection`, `bench-rebuild`, `bench-restart`, `bench-scale` | `failover`, `detection`, `rebuild`, `restart`, `scale`, with the same loads and marks |
| `bench-storage`, `bench-checkpoint` | `storage`, `checkpoint` |
| `bench-late-reads`, `host_cache.py`, `default_rate.py`, `many_machines.py`, `plot.py`, and the plot of `scoreboard.py` | Deleted |
