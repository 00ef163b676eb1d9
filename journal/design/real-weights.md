# A table's parameter is its weight, and its `.grad` is its gradient

*Replaces the stand-in of [converted-weight](converted-weight.md) and [silent-errors-pytorch](silent-errors-pytorch.md), which was last in `ab2880d4`.*

## The problem

A table put ten numbers, the *anchor*, in `parameters()`, and kept the rows' gradient elsewhere. Every operation on the anchor succeeded. So the layer had to notice it,
work out from the call stack what was meant, and repeat it on the rows. What it did not notice was a silent wrong answer, and each fix was one more guard.

We knew from 284 short training scripts, each run on a plain model and on a converted one. They were chosen to find trouble, so the counts are no error rate.

| | Matches PyTorch | Raises before harm | Raises late | Warns | Silently wrong |
|---|--:|--:|--:|--:|--:|
| The anchor | 107 | 91 | 17 | 6 | 63 |
| A prototype of this design | 231 | 38 | 5 | 3 | 7 |

The scripts are now `tests/pytorch/scenarios`, where each outcome other than a match is pinned.

## The options

| Design | Result |
|---|---|
| More guards on the anchor | No list of them can be complete. The layer had doubled, to 9,959 lines |
| No gradient in `parameters()`, as with TorchRec's fused tables | The least code, but nothing can raise. Six of six common uses were silently wrong: two kinds of clipping, two of scaling, `model.zero_grad()` and `GradScaler` |
| A sparse COO `.grad` | `clip_grad_value_` and `view` raise. On several ranks a norm would silently be that of one part (not run) |
| A real parameter of the rows at hand | The dense optimizer moves it, and keeps state by position. Adam raised when the number of rows changed |
| **Two tensor subclasses with no memory** | Chosen. Every operation comes to the dispatcher, so a missing rule is an error |

## The design

1. **`Weight` and `Rows`** (`_weight.py`, `_gradient.py`) have the table's shape. Autograd stores and accumulates `Rows`, so `zero_grad`, hooks, `autograd.grad` and freezing need no
   code of ours. An operation runs on the rows in use, or on the whole matrix of a small table, or raises (`_rules.py`).
2. **On several ranks a gradient is a part that stands for the mean.** Linear operations commute with that mean, so they are right before, during and after DDP's all-reduce.
   The norm of a list is a collective, and the rest raise. A collective for every operation, as in DTensor, would hang a program that logs on one rank.
3. **The rows step when PyTorch's own rule collects the gradients,** in `_init_group` (`_dense.py`). That is after every hook and subclass, and before any weight moves.
   The anchor [could have only one of those](../bugs/torch/clipping-in-the-dense-step-misses-the-rows.md). Wrappers such as ZeRO and TorchRec's are followed to the rules inside them.

## Where the prototype was not enough

| The prototype | What went wrong | Now |
|---|---|---|
| A table remembered that some dense optimizer held it | That goes stale when the optimizer is replaced, and a second step on one gradient moved no rows | Each gradient has a `Stage`. One that no dense rule has come for is dropped by the next pass |
| The ranks looked for a NaN in their dense gradients | A NaN in one rank's rows alone, as from normalising a row of zeros, ended the job after the others had stepped. `GradScaler` needed a collective | DDP averages a hidden *signal* for each table: the largest number of this rank's part (`_ddp.py`). It costs no collective, and also tells a rank that used no table to take part in a norm |
| A step that was repeated ran its hooks again | A hook that scales was applied twice | The gradients are copied when a push fails, and put back at the rule if nothing else has changed them |
| A subclass that never calls PyTorch's rule was found after its step | The dense weights had moved | It is refused first, if none of its methods names a `step`. This reads the class, and not the call stack |
| `in_backward` had no vote | Other ranks' parts were pushed beside a NaN | A rank [objects in the round](packed-layer.md). FSDP2 reduces nothing that could carry a signal, so its steps vote |
| A table named in two modules had one weight, and so had a copy that shares the rows | Freezing a teacher would freeze the student | Each has its own weight and gradient, and the step adds them up |

We also thought of poisoning a dense gradient in place of the signal. That would make the parameter look used to DDP, and show a NaN where PyTorch has none.

## Wrong guesses

- **That "unscaled" is a fact about a gradient.** After `unscale_(dense)`, adding noise made a new gradient, which the rows' optimizer unscaled again: a step 65,536 times too small. It is a fact about the step.
- **That a plain tensor in `.grad` could be converted at the step.** A program whose gradients are views of one buffer then lost the table from its second step on. Assigning converts at once, and a later use of the buffer raises.
- **That a rank's empty part needs a life of its own.** Ranks then dropped their gradients at different times, and asked for different norms.
- **That assigning `weight.data` is a load.** In PyTorch it rebinds, so the usual `backup = p.data; p.data = average; ...; p.data = backup` lost the trained rows. It raises now, unless the value is a copy of the present rows, which Lightning's `ddp_spawn` assigns.
- **That each call of `_init_group` is a step.** The compiler of PyTorch 2.6 calls it twice while it traces, and rows that had stepped first took the gradient again.
- **That the dispatcher sees only basic operators.** In inference mode it gets `to` and `reshape` whole, and their schemas call them views.
- **That overriding `data_ptr` in Python is enough.** `to_dlpack` asks in C++, and got a null pointer.

## Five differences that were once listed as limits

| Case | Now | Why |
|---|---|---|
| A communication hook that sums | Raises unless `average=` is given | A probe in the signal could measure it, but compression, `Join` and `in_backward` each spoil that |
| Accumulation under `Join` without `no_sync` | Matches: the earlier part is scaled as DDP's second average scales it | The guide promised accumulation. A rank that runs out in mid-step takes its part along, and that raises |
| ZeRO under `Join` | Raises on entering `Join` | PyTorch leaves out the shard of a rank that has run out, and a table has no shard |
| A change to `.grad` before DDP has finished | Raises | With bucket views PyTorch's own result is a race |
| A second step on one gradient, with no dense holder | Matches if a dense optimizer steps again too, and else raises | One dense gradient tells whether anything was cleared. Raising also for a step that a signal cut short broke a documented retry, so only a step that has returned counts |

`zero_grad()` between a separate dense step and the rows' was no difference: in PyTorch the optimizer that holds the table has moved it by then. Leaving the rows' step out was one, and raises.

## What is left

- If a separate optimizer of the rows steps *first*, whatever then changes the gradient raises after that step. Nothing can know earlier.
- To FSDP2 a table is a parameter in `ignored_params`, and it behaves as those do.
- One guess stays: whether a dense group's rate was meant for its tables too (`_settings.py`).
- It leans on private parts of PyTorch: `_init_group`, DDP's `parameters_to_ignore` and `_ddp_init_helper`, `_broadcast_coalesced` (wrapped, for Lightning's evaluation), FSDP2's registry, state and setter of the divide factor (wrapped), the list of types that take `_foreach` kernels, and the check behind assigning `.data`. The tests run on 2.6 and 2.16.

## Size

We expected 6,000 lines, and have 9,500. These are the counts at `eefd1fe1`, with those of `ab2880d4` in brackets.

| Subject | Code | Imports | Docstrings and comments | Blank | All |
|---|--:|--:|--:|--:|--:|
| The weight and its gradient | 797 (1,168) | 92 | 138 | 270 | 1,297 (1,788) |
| The step and clipping | 790 (902) | 111 | 173 | 195 | 1,269 (1,380) |
| Modules, lookups, devices, compiling | 991 (1,031) | 132 | 206 | 322 | 1,651 (1,641) |
| Ranks, jobs, `Join`, `in_backward` | 739 (745) | 99 | 154 | 231 | 1,223 (1,226) |
| Prefetching | 375 (368) | 35 | 78 | 100 | 588 (588) |
| Converting | 545 (543) | 84 | 118 | 151 | 898 (832) |
| State dicts, loads and saves | 1,619 (1,516) | 216 | 277 | 470 | 2,582 (2,504) |
| **All** | **5,856 (6,273)** | 769 (696) | 1,144 (1,250) | 1,739 (1,740) | **9,508 (9,959)** |

The estimate took the prototype's brevity for the design's. It allowed 800 lines for the tensors, which with types, messages and GPUs take 1,300. It had thirteen files shrink by a third, but they mostly hold what the guides
promise and the prototype left out: padding, shared copies to a GPU, several clients, interrupted steps and the checks on settings. Migrating old saves and each rank's own state are new.
A search for repeated runs of four lines found five pairs, and none in the tensors, the rules or the step.

## Speed

Milliseconds of the training thread's CPU time in a step, on a machine that was fully loaded by other work. None of this ran on a GPU.

| | `ab2880d4` | Now |
|---|--:|--:|
| Two ranks under DDP with `in_backward`, 512 x 26 ids of 64 floats; three runs side by side | 9.2, 8.7, 8.1 | 8.4, 8.8, 8.2 |
| The same with bags of 8 | 41, 32, 30 | 28, 22, 25 |
| One process, batch 16, 26 converted modules; two runs in turn | 4.9, 4.0 | 4.5, 5.8 |
| The same with 400 | 83, 58 | 73, 70 |
| A collection of 400 tables | 64, 61 | 25, 24 |

A collection gains because its tables of one width are one parameter, with one kernel. Separate modules cost about what they did.

`python benchmarks scoreboard equal-1000 --rivals none --hosts 2 --servers 2 --seeds 11 --steps 140 --heldout 4096` on four cores gave the same log loss to seven digits.
Run in turn, a step took 131, 99 and 86 ms before, and 122, 117 and 100 now. With only the PyTorch layer exchanged, on one native module, it took 122, 116, 116 and 84 before,
and 124, 108, 107 and 107 now. The same code varies by a half there, so a quiet machine has to settle it.
