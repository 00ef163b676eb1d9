# Converting a model in one line

The problem: porting Meta's DLRM, torchfm's DeepFM or a TorchRec model took five to seven lines, and the obvious port, a bag for
each table, made the step 3.5 to 6.8 times as long, because each bag waited for the servers in turn.

## One exchange for modules that are called one by one

A model calls `bag(ids)` 26 times in a loop of its own, and needs each answer before we see the next ids.

| Option | Outcome |
|---|---|
| Rewrite the model to use a collection | What users had to do. It cannot be automated for code that we have not seen |
| Return lazy tensors, and fetch when the first is used | Reasoned about only. A tensor subclass then reaches the user's custom functions, the compiler and C++ extensions, and it does nothing for prefetch |
| Record the operations that lead from the batch to the ids, and replay them | Reasoned about only. It needs a dispatch mode over a whole step, and misses whatever goes through NumPy |
| **Watch one step, and search the batch for each module's ids by value** | Chosen |

The search tries whole tensors, rows, runs of columns, those plus a constant for each column (torchfm's way), and the features of a jagged
tensor. Its result is only a guess: a module uses rows that were fetched ahead only if its ids are equal. So the mechanism cannot change an
answer, and the same guesses drive `prefetch(loader, model)`. After a wrong guess it searches again, at the 1st, 2nd, 4th, 8th... miss.

TorchRec's collections are made of plain `nn.EmbeddingBag` and `nn.Embedding`, so we replace only those. Their outputs stay TorchRec's own
classes, and we imitate nothing.

## What converting must not change

- PyTorch returns the padding row as it is. It is zero only until someone calls an initialiser on the weight, which many models do, or ties it to another
  module. embank's `Embedding` always gave zeros, so a converted one looks that row up and masks its gradient.
- Subclasses, hooks, parametrisations and weights tied to a linear layer would be lost in silence, so they raise before any table is made.
- A table that exists is kept, with a warning. Replacing it would wipe a job that restarts, and raising would stop it.
- Our first try of Lightning on two ranks failed. It builds the module before it has a process group, so both ranks imported the same table, and each import ends
  the one before it. A worker whose import was ended now waits for the other's. Every test had either one process or a process group.

## Figures

One thread for each rank, SGD, `embank.local()` with the default cache, and no prefetch. **The machine was overloaded** (a load of 70 to 90 on 32 cores),
which hurts the converted model more, since its step waits for a server process. The build was `PROFILE=dev`.

| Model | Batch on each rank | Ranks | Original step | Converted step | Original loss | Converted loss |
|---|--:|--:|--:|--:|--:|--:|
| `make torch-convert ARGS="--threads 1"`, 26 tables | 2,048 | 1 | 80 ms | 102 ms | 0.670534 | 0.670534 |
| The same with `--batch 128` | 128 | 1 | 8.4 ms | 18.1 ms | 0.689390 | 0.689390 |
| Meta's `DLRM_Net`, 26 tables, generated clicks | 2,048 | 1 | 97 ms | 102 ms | 0.24289 | 0.24289 |
| | 2,048 | 4 | 250 ms | 174 ms | 0.24311 | 0.24315 |
| | 128 | 1 | 6.9 ms | 24 ms | 0.075 | 0.076 to 0.110 |
| torchfm's DeepFM, MovieLens-1M | 2,048 | 1 | 9.5 ms | 17 ms | 0.7535 | 0.7544 |
| | 2,048 | 4 | 33 ms | 46 ms | 0.6902 | 0.6886 |

The first two lines are medians of seven alternating rounds, with ratios of 1.28 and 2.13. The others are single runs, whose loss is the mean of the last 20
training steps, and their times are rough: an earlier run of the third line gave 66 and 100 ms.

The models needed no change, and their scripts three lines: a client, `convert`, and `Optimizer(dense=...)`. The four ranks are under DDP; we did not run
DLRM's own model-parallel mode. `examples/movielens.py` on MovieLens-1M, under Adagrad with the default cache and prefetch, ends at a held-out log loss of
0.52951 both before and after converting.

No GPU could be had, so there are no figures for one. `make torch-convert ARGS="--dim 64 --batch 8192 --prefetch 1"` is the measurement to make.

- **The aim, at most 1.5 times the original's step with 26 tables, holds at a batch of 2,048, and not at 512 or 128.** At a load of about 20 the ratios were 1.27, 1.53
  and 2.10. Timed by phase at batch 128, the one exchange takes 3.5 ms (6.6 ms at 512), the 26 calls of `forward` 2.8 ms and the push 1.1 ms.
- The losses differ where the original is chaotic. Multiplying its first weights by 1 + 1e-7 x noise moved DLRM's at batch 128 to between 0.070 and 0.085 in five tries, with
  single steps 0.2 apart, and DeepFM's on four ranks from 0.6902 to 0.6892. The converted DLRM drifts from the original at the same pace.
- DeepFM on four ranks first ended at 0.733, against 0.690 with caching off. That was the cache of version 0.1, and it went with the change to local steps.

## Compiling

A graph break inside a model's loop over its tables costs it the whole function, so the lookup is now a `torch.library` operator. The number of distinct
rows would be a shape that depends on the data, so the operator returns a vector for every id and the graph pools them. That takes more memory for long bags than
the eager path, which pools the distinct rows. The hooks that join the exchanges do nothing in a compiled graph; `prefetch` still learns the ids there.

## One optimizer

`Optimizer(dense=...)` shares the dense optimizer's group dictionaries and state, so schedulers need to know nothing. It leaves unscaling to `GradScaler`. That
brought a new trap: Lightning clips by the norm over an optimizer's groups, which now hold this rank's rows, so each rank would scale its dense gradients
differently. We cannot see the call, but the anchor's gradient shows a factor that is not a power of two, and that brings a warning.

`torch.distributed.checkpoint`'s `get_state_dict` maps every parameter of an optimizer to a name in the model, which the rows' gradients do not have. So it
takes two optimizers there.

## Restoring one job

A restored table gets a new id, and that alone shuts out its old workers. So a restore of named tables needs no new history, and the other jobs go on.
