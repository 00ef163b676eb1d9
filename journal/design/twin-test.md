# A twin in plain PyTorch

Version 0.1 passed all its tests, and still gave a dozen wrong answers in its first days of real use. Most lay where two
features meet: an import and the cache, a scheduler and buffered updates, a checkpoint and a new cluster.

## Why the first tests missed them

- Each test had one feature. The comparisons with PyTorch ran with no cache, at one rate, on one table that nothing else touched.
- The tests of the cache and of faults used SGD at rate 1, so that a row's value counts its updates. But under SGD a merged
  update equals its parts, which hides every mistake in merging.
- The tests of model quality compared log loss, on which one wrong step in a thousand does not show.
- The helper that compared weights flushed first, so no update was ever still buffered when the next thing happened.

## What it does

`tests/twin` builds one random model twice: with `embank.torch` on three servers, and in plain PyTorch. The model has one to four
tables, of any optimizer and of 20 to 30,000 rows. Embeddings, bags and a collection share them, with padding and weights. The
cache holds anything from part of a batch to every row. Both twins then go through 60 random actions:

| | |
|---|---|
| Training | Steps with accumulation, clipping, prefetch and a decaying rate; a new rate, zero included; a frozen table; new hot rows; batches of 20,000 |
| Beside it | Evaluation, a skipped batch, `autograd.grad`, direct calls of `update`, eviction, a flush |
| Its rows | Save; resume with "roll back" or "keep going", in the same script or a new one; import of a matrix or an export |
| Its cluster | A server is killed, with or without its disk, and comes back later |

Saves, resumes and imports also strike in mid-loop, while prefetched rows are on their way. Every prediction is compared as it is made.
Rows and their versions are compared only now and then, because that needs a flush. `make test` runs 12 seeds, and `make twin` 1,000.

**Keeping rounding small.** The limit is 0.0001, where a step moves a value by about 0.01. The largest gap in 500 runs was 0.000003.
For that the model is smooth, with no ReLU and no pooling by maximum. And `eps` is 0.001: with the usual 1e-10, Adagrad takes a full
step in whichever direction a gradient near zero was rounded.

## What it found

| Defect | Showed in | Cure |
|---|---|---|
| With the cache **off**, two updates of a row with no lookup between them became one step on their sum, if any earlier lookup had gone without its update. Four Adagrad steps moved a row by 1.95, not 2.78 | 2 of the first 60 seeds | A push never joins a window with its own cache's earlier steps |
| With the cache off, prefetch alone made every optimizer but SGD inexact | 24 of 24 | Local steps |
| After an import replaced a table, its old cache lived on, and made a later `save` or `close` raise | 4 of 36 | `reopen` frees it |

It also showed a refusal that we kept: after a "roll back" and more training, "keep going" raises until there is a new save,
because the restored tables have new ids.

With local steps, and caching and prefetch on, 300 of 300 seeds pass. With both off, 200 of 200 passed just before that change.

## What it catches

Each bug was put in on purpose, and run against the 12 seeds of `make test`. Those after the third were tried before local
steps, with caching off. The last three are planted, and `make test` checks that they are still caught.

| Bug | Seeds that fail |
|---|--:|
| The cache of 0.1, which stepped on the sum of its gradients | 12 |
| Buffered steps take the newest rate, much as in 0.1 | 9 |
| A cache applies its pending updates twice to a row that it reads again | 12 |
| `step()` ignores the scheduler's rate | 12 |
| Accumulation keeps only the last gradient | 12 |
| `zero_grad()` on the model does not reach the rows, as in 0.1 | 6 |
| A mean's gradient counts the padding | 4 |
| Evaluation does not flush | 10 |
| A prefetched call is used without checking its ids | 12 |
| "roll back" leaves the rows as they are | 10 |
| `resume` does not bring back the rows' rates | 11 |
| A push that is sent again is applied again | 1 |
| A shard acknowledges one push in 64 without applying it | 12 |
| A shard raises versions and leaves the values | 12 |
| A checkpoint leaves out one row in 16 | 11, of which embank itself noticed 5 first |

**What it cannot see.** It has one worker, so it says nothing of staleness between caches, or of ranks. A server seldom dies with
a push in flight, as the line on repeated pushes shows: the simulator and the [audit](audit.md) are for that. It runs on the CPU and the `f32` wire only.
