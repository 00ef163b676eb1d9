# The real job: PyTorch under DDP, on capped links

*Superseded by [planned-host](planned-host.md). The design described here was last in `9f143e4`.*

*[The scoreboard against all-to-all](all-to-all.md) has replaced this measurement.*

**The problem.** The number that matters is a PyTorch job's speed on a limited network, and we had measured it once, on 8 ranks, with no loss beside it.
`make bench-pytorch` now runs `examples/train.py` under `torchrun`, with a network namespace and a capped link for each host and each server. The aim is 0.85 of the
speed of the same DDP job with rows that cost nothing, on links so slow that the uncached `int8` job gets under 0.4. **We miss it, at 0.64 to 0.76.**

## What it measured

16 ranks on 4 hosts with links of 1 Gbit/s, and 4 replicated servers with disks. Batch 512, 64 floats a row, a new table, default staleness settings, and the dense
gradients in 16 bits. A speed is that of the second half of the steps. The uncached ranks share nothing. The loss is held out, and is given over that of plain PyTorch on
the joint batch, at its best rate: 0.02, where 0.01 and 0.05 cost 1.6% and 3.1%. With bags 0.02 also beat 0.007 and 0.06. DLRM's rate was not tuned.

**Everything ran on 16 cores,** so the agents and the servers took their CPU from the ranks, and other jobs ran on the machine's other 16. Each figure is one run, shortly
before `dcb69aa`. The job wants 24 cores, and should be measured again on a machine that has them.

| Model | Servers' links, Mbit/s | Contender | Step, ms | Speed over free rows | Loss | Bytes a sample into the servers |
|---|--:|---|--:|--:|--:|--:|
| DeepFM, 26 ids, 640 steps | 250 | **`embank`**, three runs | 44, 46, 42 | **0.76, 0.64, 0.70** | -0.02%, +0.08%, **+0.12%** | 290 |
| | | `uncached` | 103 | 0.33 | +1.07% | 1,463 |
| | 300 | `embank` | 60 | 0.60 | +0.00% | 292 |
| | | `no-overlap` | 69 | 0.52 | -0.01% | 305 |
| | | `uncached` | 87 | 0.42 | +0.53% | 1,463 |
| | 500 | `embank` | 51 | 0.69 | +0.00% | 297 |
| | | `uncached` | 63 | 0.55 | +0.96% | 1,462 |
| DLRM, 26 ids, 128 steps | 300 | `embank` | 177 | 0.97 | **+0.21%** | 212 |
| | | `uncached` | 178 | 0.97 | +0.33% | 1,469 |
| DeepFM, 200 ids in 25 bags, 96 steps | 300 | `embank` | 340 | 0.10 | -0.43% | 3,726 |

The free DeepFM job took 29 to 36 ms a step, and the machine's other load moved our times more than the links did: 300 Mbit/s came out slower than 250.
One of the five DeepFM runs with the overlap is over our limit of 0.1% on the loss, and so is the short DLRM run. We do not know how much of that the 16-bit all-reduce causes.
DLRM is so slow on a CPU that it hides everything, and says nothing about a GPU. With 200 ids the links are the limit: that traffic alone takes 200 ms a step.

    make bench-pytorch ARGS="--model dlrm --steps 128 --server-mbit 300"
    make bench-pytorch ARGS="--workload longtail --steps 96 --heldout-samples 32768 --server-mbit 300"

## Where a step's time goes

A trace of 8 ranks on 2 hosts, with a core for each and fast links, gave a step of 17 ms with free rows and 31 ms with ours. For the rank that the others wait for:

| | ms |
|---|--:|
| From its hand-over until it has the next rows: the joint step (about 4) and the late read, with a commit on two disks (about 4) | 10 |
| Of that, hidden by the dense optimizer, the loader and the end of the all-reduce | about 3 |
| Removing duplicates, expanding the rows, summing their gradients and copying them to the agent | 3 |
| The model's own arithmetic, which is slower on rows that are new in each step and beside busy agents | 3 |

So the bottleneck is one chain: the last rank's gradient, the host's step, the hot rows' commit, the late read. The first half is the price of exactness, and the second
that of the young rows' quality. DeepFM gives the chain almost nothing to hide behind, since the rows' gradient is its last result and the rows are its first input.

## What we tried

| Option | Outcome |
|---|---|
| Push in `step()`, as before | The whole chain follows the all-reduce. It is `no-overlap` above |
| Push from a callback at the end of the backward pass, before DDP waits | 0.42 against 0.38 on 8 ranks, and **wrong**: see below |
| And have the agent look the next batch up as soon as the step is taken | 0.57 and 0.61 on faster links. The last rank's call then lasted 7 ms |
| **And keep the anchors out of DDP, push from their hook, and take the step on the agent's own thread** (`4bc115b`) | Kept, as `Optimizer(in_backward=True)`. On 8 ranks it was no faster than the line above, at 0.54 and 0.60, since the chain is longer than the all-reduce. It frees the trainer's thread, which a longer all-reduce needs |
| Look the next batch up before this step's update | Reasoned about only. It would hide the whole chain, but a rank's rows would lack its own last update, which promise 7 forbids |
| PowerSGD for the dense gradients | Not tried. It changes the loss, and a shorter all-reduce would hide less |

## Wrong guesses

- **"Every rank has looked its rows up before the first hands over."** The all-reduce is what made that true. A rank that pushes before it ends can be a whole step ahead of another, and
  its step was then taken alone. The new count of inexact steps showed it on the first run of the test. Such ranks now await each other in every step.
- **"The anchor costs nothing."** It sat in DDP's only bucket and got its gradient last, so the all-reduce began 3 ms later than with free rows.
- **"The links will be the limit."** On the slowest links above, the servers' links were a little under half full.
