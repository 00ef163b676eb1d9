# The PyTorch layer works on packed ids, in the cache's memory

## The problem

At `ab2880d4` the trainer's own thread spent 4 to 6 ms a step on 26 converted modules, and 55 to 70 ms on a collection of 400 tables, at a batch of 16. That is
Python for each table, and floats that were copied four times: out of the cache, into the output, into a sum, and back. On the scoreboard it was 4 to 8 ms of the 12 ms
between embank and free rows. Under `in_backward` every step also had a Gloo all-reduce of one integer, which took 25 ms at 128 ranks.

## The design

A *bank* is the tables behind one parameter. Every stage is one native call for all banks of a step: `pack`, `announce`, `fetch`, `gather`, `sum_by_row` and `push`.

| Part | Rule |
|---|---|
| `_calls.py` | The calls that a batch is expected to lead to form a *group*. The first that comes fetches and pools for all, in one autograd node. `prefetch` and the hooks around `forward` make the same groups |
| `_guess.py` | It finds bags' offsets in a batch as it finds ids, so ragged bags are pooled in the group too |
| `_features.py` | A collection's input becomes one run of ids for each width, by a plan that is kept while the keys stay the same. The kernel writes the final columns |
| `_gradient.py` | On the CPU a gradient is an array in the cache's memory that nobody writes to. Autograd's sums only list their terms, and one native call adds them at the step. Any other use copies them first |
| `_groups.py` | Rates and settings are read again only if a comparison of the groups, which runs in C, shows a change |
| `_in_backward.py` | A rank with a NaN pushes an objection, and `step()` hears the verdict. No rank waits in its backward pass |
| `_kernels.py`, `_device.py` | On a GPU all tables of a width are one matrix. The backward pass sorts ids by row and adds them as bags, in chunks of 64 so that a hot row does not run on one thread |

## Figures

Milliseconds of the trainer's thread in a step, at batch 16 with `prefetch`, **on a machine with a load of 50 to 130.** Each is the best of five passes, and pairs ran in turn.
The same code varied by half, so these only rank the changes. [performance.md](../../docs/reference/performance.md) has the figures of a quiet machine.

| | 26 modules | 400 tables, a dictionary | 400 tables, jagged |
|---|--:|--:|--:|
| `ab2880d4`, two runs | 4.7, 6.3 | 54, 71 | 37, 55 |
| Packed calls and one node | 3.2, 2.7 | 9.1 | 4.4 |
| With the batch's check done for all tensors at once, and cheaper checks in each call | 1.9, 2.4 | 5.8, 4.3 | 2.6 |

A model that was converted in parts, or built from embank's modules, had no hooks, and made a round trip for each table: 9.5 ms without `prefetch`. `Optimizer` now adds them: 2.7 ms.

On a quiet machine, in one run at `fd461d59` with nothing beside it to compare, the three columns were 3.0, 3.6 and 2.2 ms, and at batch 512 they were 3.4, 11.4 and 9.3.
The same run timed whole steps against PyTorch's sparse tables. **The aim of no slower is missed in seven cases of eight:**

| Converted over original | Attention | 100 ragged tables | Width 1 | Accumulation |
|---|--:|--:|--:|--:|
| SGD | 1.23 | 1.14 | 4.09 | 1.77 |
| Adagrad | 1.17 | 0.64 | 1.16 | 1.28 |

At width 1 the gap is the cache's step, which lies between `step()` and the next lookup. On the busy machine, waiting in `fetch` and `push` was 15.6 ms of a step of 20.6, and
both kernels 0.7. With attention it was 4.0 of 20.3, more than the whole gap. With accumulation it was 2.8 of 22.6, so there the gap is mostly the Python of 48 calls of modules.

**The floor for separate modules** is about 45 µs each, or 1.2 ms for 26, by adding up timings of the parts. PyTorch takes 8 µs to store a gradient of a tensor subclass, since it
calls `detach` in Python, and 3 µs to make one. Calling the module, reading its ids and making its output take 6. The rest is spread over forty small functions.

## What was rejected, and wrong guesses

| | |
|---|---|
| Storing `.grad` past autograd | It would save a quarter of a module's cost. But hooks on the accumulating node are invisible from Python, and would be passed by in silence |
| A `step()` that does not wait for the GPU | It must raise for a NaN before the dense weights move, and a `table.read` or `close` after it must see the step. The next lookup needs the gradient anyway, so only a slow loader on the same thread would gain. Not built, and not measured |
| The objection in place of FSDP2's vote | A `GradScaler` needs the outcome before the step. And a step that timed out while waiting for the verdict would already have been taken, where today it can be dropped |
| Not repeating a void step | A rank that used no table cannot tell a retry from the next step. So the retry is a step of its own, and `job.next_step` rises by two |
| `embedding_dense_backward` on a GPU | It does not promise a fixed order of additions |
| "One copy for each width" | Each bank's rows lie in a buffer of their own ([later found to be neighbours](trainers-thread.md), and joined). Arrays under 128 KiB share one staged copy, and larger ones go straight from their pinned buffers |
| "All of a batch's calls can share a node" | A pass through it runs the hooks of all its weights. With two models on one loader, the first pass set off the other's `in_backward`. A group is now of one optimizer and one DDP |
| "A call's padding is that of its module" | A load can change it between the prefetch and the call. A test caught a row of zeros. A call now remembers the padding that it was packed with |

**The garbage collector is a cost of each container that lives for a few steps.** With 100 ragged tables, 750 objects a step reached the oldest generation, which brings a
full collection of PyTorch's 350,000 about every 120 steps. Tuples in place of lists and closures made that 310.

**Page faults cost more than both kernels.** On `equal-1000` a rank's thread had 8.5 ms more CPU than with free rows, of which the kernels were one. `perf` showed faults and
`zap_vma_range`: glibc gives the top of its heap back once that exceeds twice the largest mapped block freed so far. That was our output of 3.4 MB, so each step returned its
temporaries and faulted them in again. Freeing one untouched block of 31 MiB raises that limit. In one pair of runs on the busy machine, a rank had 1,700 fewer faults a step,
and its backward pass took 9.8 ms of CPU in place of 13.0. The scoreboard does the same for every contender. Steps that free over 62 MiB at once still fault.

## Checks

At `4514e65f`, the twins passed 120 new seeds in each of their three tests (`make twin SEEDS=32000-32119`), and 504 tests of DDP, `in_backward`, gradients and devices passed on
PyTorch 2.6. The GPU's kernels have run only on the CPU. Pinning, streams, NCCL and CUDA graphs have not run at all.
