# Windows in PyTorch

## The problem

Native jobs could train [in windows](../../docs/internals/windows.md), but the main job is in PyTorch, and must get there with no change to its script. All of the logic is native.
So the layer supplies only three things: an all-reduce, a longer look-ahead, and the reasons to stay out that only it knows. That took about 300 lines of Python, and no patch of PyTorch.

## The choices

| Question | Choice | What was wrong with the other |
|---|---|---|
| Who says whether a job may enter? | The native job. The layer always passes an all-reduce, and asks | A second copy of the rule would have to follow each change of the default |
| When are the process groups made? | With the job, if it may enter. The next job reuses them if all ranks' sums are at rest | At the first vote, a rendezvous would block the store's client inside a step that has a timeout |
| How does a repeated step find its sum? | By the job's own count of floats summed | A flag in Python is cleared before the job has taken the sum. After a signal in between, one rank would sum twice |
| Who drives the exchanges? | A thread | A signal could fall between starting an exchange and noting that |
| How does `prefetch` count steps? | Without the empty steps of entering and leaving | By `next_step` it announced all batches again, as the job does itself |
| `in_backward` | It pushes early outside windows, but not in a vote or in windows | Any tentative step in a vote keeps the job out. Never pushing early would cost the first 512 steps their overlap |
| `Join` | It drains the job if that is in windows, and keeps it out for good | A rank without data would sum on one thread while `Join` uses the model's group on another, which can deadlock under NCCL |
| Evaluation | It reads the servers, as before | The plan took hot rows from the trainer's copy. The servers get their moves in every window, so we did not build that |

[The attack on it](windows-in-pytorch-attack.md) found more, above all in how the thread ends.

Each loop in `tests/pytorch/test_loops_in_windows.py` runs twice: in windows, and in plain PyTorch. With an accumulator of 2^40 Adagrad is linear, so the rows must agree to 1e-4 whatever the lag.
A job without a stride gave the loss and the counts of 6778d184 to the last digit, in one run of DeepFM on two hosts.

## The all-reduce

`python benchmarks sums` ran once on 32 cores of an idle sandbox, with 8 hosts of 4 ranks over loopback and the code of 185b9599. Cells are medians of 15, in ms, with a rank's CPU in brackets.

| Way | Exchanges; a rank's messages | Only the flags | 1,024 rows of 64 | 16,384 rows | Error |
|---|--:|--:|--:|--:|--:|
| Gloo's ring | 62; 62 | 54 (13) | 100 (29) | 118 (39) | 0.54% |
| All pairs | 2; 62 | 34 (13) | 35 (14) | 58 (24) | 0.17% |
| Halving and doubling | 10; 10 | 17 (5.5) | 18 (5.9) | 70 (28) | 0.27% |
| Within each host, and then across all hosts | 4; 20 | 18 (6.2) | 19 (6.4) | 55 (20) | 0.19% |

**I expected hops and bytes to decide, and it was messages.** These figures fit about 0.35 ms of CPU for an exchange and 0.2 ms for a message, whatever its size. The sandbox's system calls are slow, so a real kernel should need much less.
The last way would send 76 messages a rank on 32 hosts of 8. So the axes across hosts now have about four ranks each, and all ranks of an axis add up a short slice, which saves its way back.
That makes 24 messages there, for at most 16 KiB more than a ring sends. **This last change was not timed.** A prime number of hosts is still one long axis.

Every sum is made in 32 bits and in one order, and is rounded once for each axis. A ring in bfloat16 would stop counting at 256. A flag's sum is zero only if all of its parts are.
NCCL takes the same code, on a stream of its own, and **has never run**.

## The mark: missed

The mark is 0.93 of the speed with free rows, for DeepFM under DDP on 8 hosts, with a model of 43 ms and servers 5 ms away. `python benchmarks far` ran in the same sandbox, on 4d14bd55 with timers around a few calls.
It timed 200 steps after the real ramp, with 437 hot rows. Of three runs the third hit our time limit with no figures, while the sandbox waited for its host's cores.

| Rows | ms a step, in each run | Over free rows | In `step()` | Of that, the all-reduce | In the lookup |
|---|--:|--:|--:|--:|--:|
| Free | 44.1, 45.0 | | 0.6, 1.1 | | |
| Stride 0 | 56.9, 60.0 | 0.78, 0.75 | 9.6, 11.0 | | 2.0, 3.0 |
| **Stride 4** | 54.8, 62.0 | **0.80, 0.73** | 8.2, 12.1 | 6.5, 9.2 | 2.1, 3.2 |

So windows took the round trip out of the step, and Gloo put as much back. The all-reduce's time includes the wait for the slowest rank, which the free rows hide behind the model's sleep.
Without any of it the better run would reach 0.91. The mark therefore needs the sum off the step's path, and a cheaper lookup as well.

## The gate

`python benchmarks windows DeepFM` has 8 hosts, about 3,000 steps, rows of 16 floats, the compact wire and the real ramp, at the rate that is best for synchronous training. Cells are the rise in held-out log loss in percent, and the gate is a mean of 0.05.
These runs used 4d14bd55, which is before a job had to earn its stride.

| Line | Rate | Stride 4: mean | Each seed | Stride 0: mean | Each seed | Verdict |
|---|--:|--:|--:|--:|--:|---|
| MovieLens | 0.025 | **+0.073** | -0.018, +0.142, +0.096 | **+0.083** | -0.039, +0.159, +0.130 | Fails, and so does the control |
| MovieLens, epochs of 300 steps | 0.025 | +0.012 | -0.039, -0.017, +0.093 | | -0.053 | Passes, with 55% of its second half at the stride |
| `sessions` | 0.0354 | **+0.170** | +0.080, +0.140, +0.290 | +0.039 | +0.003, +0.059, +0.056 | **Fails** |
| `clicks` | 0.0354 | | +0.006 | | +0.001 | One seed |

Two runs of DeepFM on MovieLens that differ only in rounding end up to 0.15 apart, so three seeds can neither pass nor fail that line. Seed by seed, windows were within 0.035 of the control.
The failure on `sessions` looks real, though the same trace had cost a factorisation machine only 0.016.

We ran `sessions` again at e81c40ea, where a job must earn its stride. It then rose by +0.065, +0.032 and +0.021, which is a mean of +0.039, as at stride 0. **It passes only by staying out of windows** for 99% of its second half.
`benchmarks/results/windows_gate.csv` has those three runs in place of the earlier ones. The other lines were not repeated, and `sessions` and `clicks` were not run with epochs.
