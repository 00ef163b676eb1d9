# Weight decay for the rows in use, and FTRL

Two public click libraries, torch-rechub and FuxiCTR, put a penalty on their embeddings. [It cannot reach the rows](converted-weight.md), so a converted
model raised, and the error had nothing to offer but a penalty on the module's output. That one counts a row once for each sample.

## What a row's decay is

| Option | Outcome |
|---|---|
| Every row in every step, as in PyTorch | A pass over the whole table in each step. Under Adagrad and Adam the missed steps have no closed form, so it cannot be caught up at the next use either |
| Once for each occurrence | The shard knows that count already. But a row in every sample would decay a batch's size times as much as in PyTorch |
| Once for each update | It would depend on the number of trainers |
| **Once for each step that uses the row** | Chosen. A row that is in every batch decays exactly as in PyTorch, on any layout of hosts |

The first three were only reasoned about. The decay is added to the gradient, as `torch.optim.Adagrad` does it, because that is what a penalty is.

## Who counts the steps

A row under a lease brings many steps' gradients to one round. The shard knows the lease's length and the occurrences, but not in how many of those steps
the row was used. Each host knows its own steps. Their counts cannot be added, because hosts use a hot row in the same steps, and their maximum is too low for a rare one.
So **a host sends the steps themselves, as 64 bits, and the shard counts their union.** That limits such a table's leases to 64 steps, where the default is 62.

A solo host adds the decay to each gradient from its own copy, and sends an empty set. [Local steps](../../crates/rows/src/local_steps.rs) needed no change.

Tables without decay send no set. The mark that announces one is a step count of zero, which was invalid, so their pushes keep their bytes. Our first version took a bit
from the step count. The test of the log's bytes failed, and showed that it changed every such push.

## FTRL

The paper stores a sum `z` and derives each value from it. That forgets a row's first values, rescales the row when the rate changes, and divides by the rate, which a
schedule may set to zero. But unless a value is zero, `z` follows from it. So we store only the rest, the L1 penalty's subgradient, and a step is Adagrad's with
a threshold. It is tested against the paper's algorithm.

A step that ends at zero forgets where it began, so many steps cannot be folded into one update. A solo host sends each gradient at once, and on the `f32` wire it steps
its copy as well. On a lossy wire it reads the row again. Jobs of several hosts are exact by default: we have not measured what leases cost under FTRL.

## The libraries' own loops

We ran each library's own trainer, with its early stopping, under Adagrad on MovieLens-100K. The click models were DeepFM on 7 fields, with a batch of 1,024. FuxiCTR's package has no
DeepFM, so we put one together from its layers. Three lines changed: `convert`, wrapping the trainer's optimizer, and the penalty moved to `weight_decay`.
Each run ended on its best epoch's state. Cells are the converted model's held-out log loss against the original's, for two seeds.

| `weight_decay` | torch-rechub 0.9.0 | FuxiCTR 2.3.10 |
|---|---|---|
| 0 | +0.13%, 0.00% | +0.47%, +0.04% |
| 1e-5 | **+0.69%, +0.51%** | -0.20%, -1.75% |
| 1e-4 | +0.05%, **+1.05%** | -0.97%, -0.38% |
| 1e-3 | **+1.52%, +1.34%** | -0.54%, **+0.70%** |
| The original alone, with its first weights changed by 1e-7 of themselves: the range of five runs | 0.54% | 0.34% |

**We aimed at 0.5% with the same penalty, and six runs of twelve were worse than that.** Three more were lower by as much. It is the rule that differs: a rare row gets a small share of the original's penalty.
On torch-rechub a larger decay makes up most of it. With 0.01 the losses were 0.5769 and 0.5818, against 0.5764 and 0.5819 for the original at 0.001. At the best of the seven
decays that we tried for each, which was 0.03, the means of the two seeds were 0.5784 and the original's 0.5752, or 0.55% apart.
FuxiCTR's lower losses are no gain: it stops on AUC, which was 0.002 to 0.003 lower in four of its six runs with a penalty.

RecBole 1.2.1's BPR needed the first two lines, stopped after the same 20 epochs, and gave the same five test metrics to four digits. Its whole fit took 58 s against 8 s, of which
slower training steps explain under 10. We blame evaluation, which uses `.weight` for every few users, and so reads all rows each time.

Steps took 12 to 15 ms against 5 to 11 in torch-rechub, 12 to 18 against 6 to 18 in FuxiCTR, and 12 against 7 in RecBole, without `prefetch`. **The machine was
overloaded** (a load of about 60 on 32 cores) and the build was `PROFILE=dev`, so take the times as rough.

## Why runs missed, and the cure

Two seeds could not tell noise from the rule, so we ran ten, with the same libraries and settings. A cell is the mean rise in held-out log loss over the original with the same
seed, in percent, and its standard error. The first four lines are plain PyTorch, with the rule written by hand. The last column counts the runs that were over 0.5%.

| | torch-rechub, 1e-5 | 1e-4 | 1e-3 | FuxiCTR, 1e-5 | 1e-4 | 1e-3 | Of 60 |
|---|--:|--:|--:|--:|--:|--:|--:|
| The original, with its first weights changed by 1e-7 of themselves | +0.15 ± 0.19 | +0.03 ± 0.26 | +0.18 ± 0.09 | +0.13 ± 0.40 | +0.19 ± 0.36 | -0.02 ± 0.20 | 12 |
| Decay of the rows in use | +0.22 ± 0.18 | +0.27 ± 0.21 | **+1.06** ± 0.16 | -0.51 ± 0.42 | -0.20 ± 0.25 | **+0.63** ± 0.23 | 26 |
| Catching up: the decay times the steps since the row's last use | +0.31 ± 0.10 | +0.01 ± 0.20 | +0.15 ± 0.14 | -0.55 ± 0.41 | +0.15 ± 0.30 | -0.02 ± 0.21 | 12 |
| Catching up: shrinking the row as if Adagrad's sums had stood still | +0.08 ± 0.14 | +0.30 ± 0.29 | +0.35 ± 0.17 | -0.58 ± 0.41 | -0.43 ± 0.29 | -1.45 ± 0.16 | 13 |
| embank, rows in use | +0.20 ± 0.20 | +0.19 ± 0.22 | **+1.05** ± 0.21 | -0.47 ± 0.40 | -0.20 ± 0.22 | +0.43 ± 0.19 | 22 |
| **embank with `step_all_rows`** | +0.16 ± 0.19 | -0.20 ± 0.16 | +0.10 ± 0.12 | +0.01 ± 0.31 | +0.22 ± 0.29 | -0.14 ± 0.14 | 8 |

There were two causes, and we had blamed the rule for all of it.

- **Noise.** The original misses the mark against itself in 12 runs of 60, by up to 2.6%, after a change the size of one rounding. No converted model can be held to 0.5% in
  every run. We tried to quieten it with an `eps` of 1e-5, on five seeds, and it still missed in 4 of 30.
- **The rule,** at a decay of 1e-3. It costs 1% and 0.003 of AUC, and the same in plain PyTorch, so embank's arithmetic is not at fault.

`step_all_rows` adds a gradient of zeros for every row of a small table. All rows are then in use, and the shards compute what PyTorch does, as the tests check to 1e-5. It makes Adam PyTorch's too.
All six means are within 0.25%. That is one more argument on the line that calls `convert`. Steps took 22 ms against 21 without it and 9 for the original in torch-rechub, and 28
against 23 and 10 in FuxiCTR, without `prefetch`, on an overloaded machine. It is not the default, because a table's rule should not depend on its size.

**We were wrong that a row cannot catch up.** It cannot do so exactly, but multiplying the decay by the steps since the row's last use closed the gap here. That is the way for large tables,
and it is not built: each row would have to store the step of its last use, and a solo job's pushes carry no step. Shrinking the row also closed it, but ended 1.45% from the original in one cell.

## RecBole's evaluation

The guess above was half right. BPR scores two users at a time, so each epoch's evaluation made 472 reads of all items, and also 472 reads of two users, each after a flush.
Now [a small table's rows are kept](../../python/embank/torch/tensors/_snapshot.py) for as long as a cache could serve them: until this client writes or steps, and for `max_read_delay` at most.

Keeping only what `.weight` had read (`23de17c`) left 9,524 reads, since the users' table is only ever called. So a table is also read whole once its lookups have cost as much as that would.

| The whole fit | Reads | Rows read | The process's CPU | Wall time |
|---|--:|--:|--:|--:|
| The original, four runs | | | 9 to 10 s | 13 to 19 s |
| Before | 18,898 | 15.9 million | 34 s | 47 s |
| **Now** | 114 | 87,000 | 18 s | 29 s |

They ran side by side **on an overloaded machine** (a load of 80 on 32 cores), and ended with the same score after the same 20 epochs. The fit still takes about twice the original's time.
We take the rest to be Python's work for each of the 9,440 uses of `.weight`, and have not cut it.

A model with no optimizer keeps nothing, since it may be watching another process train. Nor does a job of several hosts, whose rows change between its own steps. `state_dict()` always reads afresh.

## What it costs a table without decay

In three alternating runs of the shard's `hot_path` benchmark on that machine, a round's row took 192 to 215 ns before and 133 to 190 after, which is noise. A held row's note in the cache grew by 8 bytes.
