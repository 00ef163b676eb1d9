# What embank adds to a PyTorch step

`make torch-step` times one worker on a replicated cluster over loopback, on `criteo` batches of 512
(13,312 ids, about 4,600 distinct). The figures are from an otherwise idle virtual machine with 32 EPYC
cores and `OMP_NUM_THREADS=1`. Its speed still wandered by half in one round of three, so all three are given.

## Where the time went (3e35e8e, medians)

| | Step | Prefetch | Lookup | Push | Waiting for shards |
|---|--:|--:|--:|--:|--:|
| DeepFM, 16 floats a row | 6.2 ms | 0.57 | 0.73 | 0.71 | 0.08 (1%) |
| DLRM, 64 floats, on the CPU | 98.5 ms | 0.65 | 1.25 | 0.99 | 0.32 (0.3%) |

Waiting was already hidden: the cost is work on the trainer's thread. The surprise in the profile was
that its largest part was not ours. PyTorch's backward pass for `embedding_bag` took longer than the
prefetch, the lookup or the push.

## The backward pass (kept: cef1ae8)

Forward and backward over one batch's distinct rows, in microseconds, median of 200 on a busy machine:

| | 16 floats | 64 floats | 64 floats, batch 4,096 |
|---|--:|--:|--:|
| `embedding` | 352 | 469 | 5,562 |
| **`index_select`** | 157 | 251 | 7,592 |
| `gather` | 172 | 294 | 9,943 |
| `embedding_bag` with bags of one | 691 | 813 | 16,219 |
| `embedding_bag`, bags of 26 | 644 | 704 | 4,338 |
| **The same with a transposed backward pass** (forward + sort + backward, timed apart) | 18 + 42 + 37 | 29 + 41 + 52 | 152 + 342 + 457 |

A row's gradient is the sum of the gradients of the bags that hold it, which is again a bag, and the
forward kernel is fast. All that it needs is the ids sorted by row. PyTorch's sort took 450 microseconds,
which explains most of its backward pass; NumPy's radix sort of 16-bit keys takes 42. A batch of over 65,535
distinct rows gets a comparison sort, and no gain. `index_select` lost at the largest size in this one
run; we suspect page faults on its 27 MB output, and did not confirm it.

## A thread for prefetching (lost: d6a9fbd)

Deduplicating and probing the cache release the GIL, so we moved them beside the model's arithmetic, and
expected to gain their 0.5 ms. Milliseconds, in three rounds:

| | Before | Cheaper backward | And the thread |
|---|---|---|---|
| `EmbeddingBag` alone: prefetch, forward, backward, push | 3.00, 3.14, 4.76 | **2.02, 2.22, 3.13** | 2.23, 2.12, 2.19 |
| DeepFM's whole step | 5.56, 6.23, 8.96 | **5.29, 5.54, 9.16** | 6.25, 6.96, 6.27 |
| Its prefetch | 0.56, 0.57, 0.77 | 0.52, 0.54, 0.82 | 0.10, 0.12, 0.10 |
| Its lookup and push | 1.25, 1.44, 2.20 | 1.26, 1.34, 2.35 | 1.82, 2.07, 1.82 |

The cheaper backward pass takes 30% off a bag's step in every round. On DeepFM, which uses `Embedding`, its
gain is within the noise. The thread moved the prefetch out of the way, and in the two steady rounds the
lookup and the push got slower by more than that. Our explanation, not measured, is that the prefetch also
pulls the rows' entries into the trainer's CPU cache, and on another core it does the reverse. It was removed.

## Only reasoned about

- **Pushing from a thread.** The next lookup must include this step's update, so it would wait for that
  thread at once. Errors would also move from the `step()` that caused them to a later call.
- **Looking up a step early, on a thread.** It would hide nearly everything, but a served row would lack
  the worker's own last update, which the guarantees forbid.
- **A cache in GPU memory.** The right next step for large batches on fast GPUs, and a project of its own.

## Many tables (version 0.2)

A converted DLRM with 26 tables took 1.5 times the original's step, and one with 400 took 2.3 to 3 times. We had blamed the cache. Timed by phase,
its calls were a tenth of the step. The rest was a dozen small PyTorch operations for each table, and above all `index_select`'s backward pass, which
we had chosen above on one thread: with four it made the whole backward pass 1.5 and 3 times the original's.

Each line adds to the one before. The figures are the step over the original's at batch 2,048 with prefetch, on 8 cores while other jobs ran on the rest.

| | 26 tables | 400 tables |
|---|--:|--:|
| Before | 1.43, 1.61 | 2.32, 2.98 |
| One autograd node for each call, with a native backward pass; ids compared as bytes (`e80afa0`) | 1.12, 1.30 | 1.61, 1.66 |
| **One node for all the modules that are fetched together, and native threads across tables** (`4679e02`) | 1.08, 1.12 | 0.98, 1.15 |
| The same by `make torch-convert ARGS="--prefetch 1"`, the median of seven rounds | **1.15** | **1.13** |

The losses of the two models agree to six digits in every run. The shared node rests on one more guess: that a module which returned a row for each id will do so
again, in the same shape. A wrong guess is thrown away. Bags of several ids still get a node each, so a model of 400 long bags gains only the first step.
The threads are as many as PyTorch has, and end with the call, because a pool would hang a forked child.

With no prefetch the step also waits for a round trip, which takes 2.6 ms at batch 128: 26 tables on 4 shards are 104 requests, and the caller, the
socket's thread and the server each work through them in turn. Asking at the start of `forward`, and waiting only at the first table, hides a little.

| Batch | Before | Waiting at the start | **Waiting at the first table**, two runs | The aim is 1.5 |
|--:|--:|--:|--:|---|
| 2,048 | 1.27 | 1.27 | 1.18, 1.21 | met |
| 512 | 1.53 | 1.58 | 1.53, 1.68 | missed |
| 128 | 2.10 | 1.79 | 1.59, 1.83 | missed |

The first column is from [an overloaded machine](convert.md), where the original's step was two to three times as long, so it flatters. At batch 128 the
original's whole step is 4.9 ms, so the round trip alone breaks the aim. Use `prefetch` there. Python's garbage collector still takes a tenth of a step with 400 tables.

## Winning back what watching the weights cost

With 400 tables the step had grown from 1.15 of the original's to between 1.2 and 1.5, once [every use of a weight was watched](converted-weight.md). We expected to find those checks in
the profile. The largest item was Python's garbage collector, at about 40 ms a step. An object that lives through a step is promoted, and each promotion brings the next full collection, of all that PyTorch
has loaded, nearer. The backward pass alone made two closures, a weak reference and two lists for each table.

Now a backward pass has one callback for all modules, and copies their anchors' gradients in one operation. Lists are reused, one registry notes the calls for those who guess them, and one copy resets all anchors.
We did not freeze or tune the collector, since it is the user's.

The figures are the CPU time of the trainer's thread over the original's, for the model of `make bench CASE=convert` on one thread, as means of 100 steps. The three versions ran side by side. **The machine was
overloaded** (a load of about 50 on 32 cores), so this leaves out waiting for the cache's threads.

| | `9f143e4` | `97fc4ba` | Now |
|---|--:|--:|--:|
| 400 tables, batch 2,048, no prefetch | 1.17 | 1.26 | **1.10** |
| The same with prefetch | 1.13 | 1.30 | **1.09** |
| The collector's time in those, in ms | 30, 31 | 39, 44 | 23, 21 |
| 26 tables, batch 2,048, no prefetch | 1.08 | 1.06 | 1.13 |
| 26 tables, batch 256, no prefetch, two runs | 1.28, 1.29 | 1.25, 1.32 | 1.27, 1.32 |
| The same with prefetch | 1.31, 1.43 | 1.43, 1.39 | 1.15, 1.35 |

The benchmark's own ratio of wall times, on one thread at a load of 70, was 1.55 against the old design's 1.39 with 400 tables and no prefetch, and 1.53 against 1.68 with it. With 26 tables
it was 1.05 against 1.23, and 0.96 against 1.14. Those are single runs whose rounds varied by a third, so **whether 400 tables without prefetch are back to the old speed is still open.**

With 26 tables the differences in CPU time are within the noise. Resetting the anchors with `_foreach_zero_` and `_foreach_add_` was no quicker than a loop on the CPU, and lost to `_foreach_copy_`.

**The scoreboard's job has little Python to cut.** With its one table, on two hosts of two ranks and the same overloaded machine, a rank's thread used 31 ms of CPU a step, against 25 with free rows. Of embank's 5 ms, 3 were
native: deduplicating 0.7, gathering 0.6, summing 0.65, and 0.9 in the three calls to the agent. Those calls waited for 19 ms, of which the lookup took 13 and the hand-over and the prefetch 3 each. We changed nothing for it.

## One copy each way on a GPU

Each table had three copies and six operators of its own. Now the tables that are fetched together are packed into one pinned buffer, and those of one width share an `index_select` and an
`index_add_`. Their gradients come back in one copy. Fetching straight into the pinned buffer would save a pass over the rows, but the layout would have to be known before the fetch, and a remembered call would hold pinned memory.

**It has not run on a GPU.** We had one request for a machine, and none could be started. So there is no figure for the aim, a GPU that waits under 20% of the time at a batch of 2,048. We expect a miss, since
DLRM's kernels should take a millisecond or two and the cache needs more than that for 53,000 ids. `make test-cuda` and `make bench-cuda` are ready. Until then every test that takes a device runs twice on the CPU,
the second time through the GPU's code. That leaves about 15 lines that need CUDA, all in [one file](../../python/embank/torch/_device.py).
