# Separate modules of one width share a lookup and a gradient

**Nothing here has run on a GPU.** Its code path ran on the CPU, as the tests' `cpu-as-gpu`. Seven requests for a machine got none.

## The problem

26 separate modules cost the trainer's thread 2.4 times what one table does, against a mark of 1.3. [Trimming Python](trainers-thread.md) had gained nothing.
**The mark is missed again, at 2.1.** The step of 26 modules takes 0.78 of the time of release 0.4.0 (`6778d184`), and one table's is unchanged.

## The floor

One process, under DDP with one rank, at batch 16, with almost no model. These are microseconds of the thread's CPU for a step, in three runs. Other jobs ran on other cores of the same machine, so the runs differ much.

| Plain PyTorch | Runs | Over no tables |
|---|---|--:|
| No tables | 535, 426, 409 | |
| 26 modules that return parts of one tensor, with one parameter | 803, 631, 730 | 300 |
| The same with a parameter each, whose gradient autograd stores | 1,335, 1,386, 752 | 900 |
| 26 of `nn.Embedding(sparse=True)` under SGD | 3,330, 2,551, 2,470 | 2,100 |

The mark leaves 800 µs for 25 more modules. **A `.grad` for each weight takes about all of that,** before any id is read or any row moved.
On a busy machine, autograd took 5.5 µs for a weight that got no gradient, 11.7 if we stored the tensor ourselves, and 23.5 if it stored it. Each conversion between a tensor and an array took 2 to 5, and a module needs four.

## What was built

- Each module's ids still have a pack of their own. `join` makes one pack of those without copying, so the announcement, the fetch and both kernels take one entry for each width.
- Which calls go together is worked out once for a sequence of modules (`modules/_stacks.py`).
- The backward pass leaves one matrix for each width, a `Joint`. Each weight's `.grad` is a `Part` of it, which autograd stores as before, so hooks, `autograd.grad` and DDP see what they saw.
- A part leaves its joint when anything reads or sets its values. A step pushes a joint whole only if all its parts are due and still in it. Clipping, accumulation or an unused output therefore takes the earlier path.
- What DDP tells of the tables' largest gradients stays one vector until a table's own is needed. In a sampled profile, noting it took 960 µs before and 310 after, and its callbacks are now one for each pass.

Each module still checks its own call. Those checks read its mode, its weight and its options, which a script may change between two calls, so checking a plan once would only move them.

## Measured

Release builds ran in turn, three times each, on a fresh virtual machine with 32 EPYC cores. The new build's first run waited 21 s for the host's cores. Figures are the thread's CPU milliseconds for a step.
They include [the earlier changes](trainers-thread.md), after which 26 modules had taken 6.25 on another such machine. The parts of this change were not timed apart.

| | 0.4.0 | Now | Share |
|---|---|---|--:|
| Two hosts of two ranks, `in_backward`: one table | 2.42, 2.67, 2.82 | 3.33, 2.22, 2.62 | 0.98 |
| The same with 26 modules | 7.12, 6.93, 6.23 | 6.88, 5.41, 5.10 | 0.78 |
| Over one table (mark 1.3) | 2.6 | **2.1** | |
| One rank: 26 modules | 5.89, 5.10, 5.93 | 6.74, 4.09, 3.27 | 0.69 |
| One rank: 26 converted bags, guessed ids, `dense` holding the tables | 5.80, 7.90, 6.13 | 8.51, 4.55, 4.57 | 0.75 |
| The GPU's path with stubbed kernels, DLRM 512 (mark 0.35) | 5.07, 6.35, 5.52 | 7.29, 4.91, 4.23 | **0.89** |
| The same, DLRM 2,048 | 6.66, 7.10, 7.40 | 7.92, 7.51, 5.41 | **1.06** |

A share is a ratio of medians. Every pair of ranges overlaps, in most lines only by that first run. On the GPU's path no gain is shown.
DCN 8,192 gave no figure for the new build, since the program's stand-in for pinned memory was too small for one matrix of 285 MiB. With a larger one, a single pair on a busy machine gave 25 ms against 108, as before this change.

My wrong guess was that joining the native calls and the gradient would remove most of a module's cost. It removed about a fifth. The rest is a long tail of some sixty items of 1 to 8 µs, and the largest are PyTorch's own.

## A `.grad` that is made only when it is read (lost)

The variant in `762a1bc5` gives autograd nothing for a weight without hooks, and keeps the value beside it. With one rank and 26 modules it took 5.60, 3.34 and 2.83 ms, or **0.83 of the above** in the same runs.
For converted bags it took 5.44, 8.09 and 4.40, which is no gain, since DDP's signals and the dense optimizer read every `.grad` anyway.

It would still miss the mark. It also hides the gradient from hooks on autograd's nodes and from native readers of `.grad`, and races with another thread's pass. Closing those would take a new watcher of the user's program.
`EmbeddingBagCollection` remains the way to have one parameter for each width.

## The scoreboard's line `sequences`

A sample has 1,000 unpooled ids, and a row 256 floats. Four hosts of two ranks train at batch 32 on links of 1 Gbit/s. The same three runs had 20 steps, of which ten were timed:

    python benchmarks scoreboard sequences --steps 20 --heldout 512 --rivals torchrec --why

| | A step, ms | Of it on a host's link |
|---|---|--:|
| TorchRec | 502, 449, 497 | 156 |
| embank | 311, 176, 207 | 17 |
| Over TorchRec | 1.61, 2.56, 2.40 | |

Its rate is not tuned, and so few steps say nothing of the loss. The tables are young, and a server takes 130 to 230 ms of CPU a step. Our own all-to-all was not run as a rival.

## Not built

Indices, sorts and uploads on other threads or a side stream, the gradients' copy as the backward pass ends, and ids on a GPU without a copy back. [The reasons](trainers-thread.md#not-built) have not changed.
The layer grew by about 250 lines, since the path for single tables is still needed.

## The attack

Someone who had not written it drew random programs of 12 or 14 steps, over two to six tables that mostly had one width. Each ran converted and in plain PyTorch, a share of them as `cpu-as-gpu`.
They mixed wrong guesses, empty inputs, unused, tied and frozen tables, edits of outputs and of one `.grad`, hooks, several passes and optimizers, checkpoints, autocast and scalers.

**The stacks held.** The node that tables have shared since before 0.4.0 had two faults, which are mended. A pass through it reaches the weights of unused tables too.

- A hook from `register_post_accumulate_grad_hook` ran in such a pass. One that halves `.grad` halved it twice, without a word. It now runs only after a gradient has come.
- `register_multi_grad_hook` never fired, since it waited for a call that we held back. It now gets that call.

That left [two more](#hooks-of-a-table-that-a-pass-does-not-use).

| Check | Result |
|---|---|
| About 1,700 programs in one process, and 18 compiled with `aot_eager` | Four met the first fault. Two diverged in PyTorch too, and were refused. PyTorch itself raised in at most two. The rest agreed |
| 260 programs on two to four ranks: DDP and its options, FSDP2, `in_backward`, a NaN on one rank | All agreed with plain DDP |
| The tests of loops and jobs in windows, with both tables given one width | All 30 passed |
| Up to 200 tables under four rules, with three sizes of cache | The same bits as without stacks |

The twins' seed 7161 differs by 1.02e-4, against a limit of 1e-4. That is rounding. Its steep penalty under a fresh Adagrad multiplies the gap by twelve in one step.
Plain PyTorch, started one unit in the last place away from itself, drifts by 0.9e-4 to 5e-4 in six of eight draws.

Not tried: a GPU, Inductor, torchft, and expiry or a lost server with stacks in particular.

## Hooks of a table that a pass does not use

Hooks on a weight's `AccumulateGrad` node ran in such a pass, as in 0.4.0. A multi-grad hook could fire with nothing but `None`, which the fix above had brought in. Autograd decides what a pass reaches by nodes, and not by their outputs.

| Option | Verdict |
|---|---|
| A node for each table | Exact, but it gives the shared gradient up. Not built |
| A node of its own for a table that has hooks | It misses those that are registered after `forward`, as all hooks on outputs are. Not built |
| Wrap the program's functions, so that they pass over a call with no gradient | Kept, in `tensors/_unused.py` |

The shared node wraps a weight's node hooks only when it has no gradient for that weight. That costs 17 µs for each unused table: 1,196 against 979 µs of the thread's CPU for a backward pass with 13 of 26 in use, as medians of 300 in turn. A pass that uses all pays 1 µs.
PyTorch's multi-grad hook has to hear of every call, so the function that it keeps in its closure is wrapped instead. That relies on a private name, which a test pins, so it is [listed among the patches](second-reading-of-the-last-fixes.md).

Hooks in C++, and those on an output's `grad_fn`, which is the shared node, still run. The private `_will_engine_execute_node` still counts an unused table.
