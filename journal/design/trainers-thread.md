# What is left on the trainer's thread

**Nothing here has run on a GPU.** Its code path ran on the CPU, as the tests' `cpu-as-gpu`. Pinning, streams and CUDA's own kernels are untried.

## The problem

With 26 separate modules the trainer's thread took 2.4 times as long as with one table, and a GPU's step can be shorter than either. Above 256 MiB of distinct rows, staging went from 2 ms to 75.
The aims were 1.3 times one table's time, and 0.35 of the time of `6778d184` on the GPU's path. **The first is missed, at 2.3. The second is met only above the cliff.**

## The GPU's path

One process trains 26 converted tables with prefetching and Zipf ids. Kernels and copies are stubbed out, and there are no dense layers. DLRM has 26 ids a sample of 64 floats, and DCN 214 of 128.
Figures are the thread's CPU milliseconds a step: the median of five rounds, with the least and the most. The three versions ran side by side, a core each, on a machine with a load of about 120.

| | DLRM 512 | DLRM 2,048 | DCN 2,048 | DCN 8,192 |
|---|--:|--:|--:|--:|
| `6778d184` | 7.3 (6.2-8.7) | 9.2 (8.4-10.7) | 15.8 (15.8-17.7) | 108 (99-120) |
| Just before these changes | 7.3 (7.1-7.6) | 9.0 (8.9-9.5) | 15.2 (13.9-16.9) | 105 (100-109) |
| Now | 5.8 (5.5-6.4) | 7.6 (7.2-7.8) | 11.8 (11.5-13.2) | 25 (24-28) |
| Over `6778d184` | **0.79** | **0.83** | **0.74** | 0.23 |
| The same in an earlier run | **0.87** | **0.91** | | |

Two changes have timers of their own, which show what each gains:

| Before and after | DLRM 512 | DLRM 2,048 | DCN 2,048 | DCN 8,192 |
|---|--:|--:|--:|--:|
| Index arrays: one native call stacks all tables' in 32 bits, and regular bags' offsets are kept | 0.52, 0.06 | 0.61, 0.11 | 2.6, 0.5 | 8.6, 2.1 |
| Staging: neighbouring rows go up as one matrix from the pinned buffer, and indices are half the size | 0.60, 0.31 | 1.17, 0.41 | 1.6, 0.9 | |
| Staging, where the buffer now keeps its pages too | | | | 75, 2.4 |

Two more changes can only be measured on a GPU. Under DDP, the tables' signals take no kernel each for a copy and a division. Bags that PyTorch pools no longer send their offsets from pageable memory.

**The cliff.** A buffer of over 256 MiB gave its pages back after each use, so that one large read would not stay in memory. Such pages cannot be pinned: the GPU would go on using the old ones.
Now such a buffer keeps them from its ninth use on. Rows are borrowed from the agent's process, so the borrower must know which kind it has. It tells by the place: only a kept one starts at a multiple of 2 MiB.
The cost is that a program which reads over 256 MiB at once nine times keeps that buffer until its client closes. A higher limit would only have moved the cliff.

## Separate modules

Each further module costs 90 to 130 µs on that busy machine: about 12% in the loader, 34% each in the two passes, 14% in the step and 6% in `zero_grad`. The profile is flat. The interpreter has 63% of
the samples and embank's native code 7%, and no function has more than about 6%. A module that only reads its ids and gives an output of a shared node, with a plain weight, costs 17 µs beside our 129.

| Tried | 26 bags alone, ms in two runs | 26 modules under DDP | Verdict |
|---|--:|--:|---|
| Nothing | 4.03, 3.86 | 8.62 (one table: 3.75) | |
| One native call packs a batch, and a hook and the setter of `.grad` do less (`ab64c40a`) | 4.03, 3.93 | 8.66 | No gain |
| That, and gradients stored past autograd (`9b6d5729`) | 3.59, 3.56 | | 10%, and unsafe |

My wrong guess was that trimming calls would give 15%. Storing past autograd would need a fallback for each kind of hook on the weight and on both nodes, for `autograd.grad`, for `create_graph`
and for anomaly detection. That is too many ways to a silently wrong gradient for a tenth.

**The aim needs about three quarters of a module's cost to go,** and no local change does that. A module's call, its checks and its gradient's bookkeeping would have to be native objects. That is not built. [A later entry](stacked-modules.md) measures the floor.
Until then, `EmbeddingBagCollection` is the way to have no Python for each table.

## Not built

| | Why |
|---|---|
| A side stream, and the gradients' copy as the backward pass ends | Their races show only on a GPU. `step()` still waits for a blocking copy |
| No copy back for ids that were moved to the GPU | Knowing a tensor by its address and version would miss a write through `.data`, and give wrong rows |
| Indices and sorts on another thread | Stacking now takes 1 to 8% of the thread's time. The sorts are the GPU's work, which is unmeasured |
| More cache threads for a lone trainer | With 16 in place of 4, on five busy cores, the cache took 41% more CPU at DLRM 512 and 11% more at 8,192, in one run. So the number must follow the rows, and it is fixed before the first batch. `CacheConfig(threads=...)` sets it |

## The attack

A model that had not written it found no wrong answer, and two faults of the arena. Both came from counting the uses of a *size*, and both were shown by unit tests, not by a program.

- Of many large buffers that were alive at once, all but eight kept their pages for good, though none had recurred.
- A size that recurred took its room twice, as the first buffers were left behind. In an agent's 8 GiB, nine uses of 2 GiB would leave no room for 4 GiB, which had fitted before.

Now each buffer's own uses count, and the one that recurs moves back by a page within its own room. The cost is eight slow uses for each of a job's buffers, in place of eight in all. The timings above are from before this change.

What held, as `cpu-as-gpu`:

- 400 random models of up to five prefetched modules matched plain PyTorch in outputs and rows. They had padding, sums, means, maxima, empty bags and inputs, per-sample weights, outputs changed in place, and a backward pass for each module.
- 20 steps of 258 MiB gave exact rows, with a private cache and with a shared one, and could be pinned from the ninth on.

Only read: an adjoined run keeps its buffer until the copy's event, and indices and offsets have one type in each of CUDA's kernels. The 32 bits count ids and rows, never floats, but no matrix of over 2^31 floats was run.

Each of the three new tests failed with a bug planted for it. The changed one is as strict as before.
