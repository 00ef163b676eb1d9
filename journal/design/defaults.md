# What a first script gets without asking

Three lines of the README gave wrong answers with no error: `client.table(name, dim)`, `embank.local()` under
`torchrun`, and ending the program without `close()`.

## Why the first tests missed them

Every test that trained a model passed its own initialiser and rate, because we knew what worked. Every test that left
them out was checking arithmetic, for which zeros are convenient. So the defaults were used only where they could not
hurt. Likewise all tests of several ranks connected to a cluster, and all tests of `local()` had one process. The exit
status was written down as a limit of Python, which was wrong. The tests now include the shortest script that a user could write.

## First values

With rows at zero, a model that multiplies two rows has no gradient: log loss stayed at 0.6931. With `Normal()`, every
table had seed 0, so user 7 and item 7 began as the same vector.

The runs on this page are one pass at batch 512 under row-wise Adagrad, scored on up to 100,000 held-out samples, one seed each.
The data are MovieLens-1M (10 ids a sample), Frappe (10 ids, two passes, only 270 steps), and 1.5 M samples of the generated
`clicks` and `shop`. The sweeps ran in plain PyTorch. `benchmarks/default_rate.py TRACE` repeats any of them on embank itself.

| Held-out log loss against a standard deviation of 0.01, at 16 and 64 floats | 0.001 | 0.003 | 0.03 | 0.1 | 1, as `nn.Embedding` |
|---|--:|--:|--:|--:|--:|
| Factorisation machine (FM) and DeepFM on MovieLens, `clicks` and `shop` | -0.2 to +0.4% | -0.1 to +0.2% | -0.1 to +0.4% | +0.8 to +9% | 5 to 66 times |
| The same on Frappe | 0 to +1.1% | 0 to +0.7% | -1.5 to -0.2% | -3.9 to -1.1% | 7 to 22 times |
| Matrix factorisation, on both real sets | -0.6 to 0% | -0.6 to 0% | +0.8 to +6% | +12 to +54% | 2 to 8 times |
| A tower alone, on all four | -0.3 to +0.3% | -0.1 to +0.4% | -0.3 to 0% | -0.4 to +0.3% | +1 to +17% |

**The default is `Normal(std=0.01)`.** We expected that it would have to shrink with the width, and it does not.

**Where the seed comes from.** A random seed would differ between the ranks that all create the table at once, and between
runs. A seed made from the table's id would change at every restore. So a new table hashes its *name*, and stores the
result like any other seed. Checkpoints and exports then carry it, and a copy under another name keeps its unwritten rows.
Opening a table with `Normal()` and no seed accepts the seed that it has.

## The rate

The old default of 0.05 was the same at every width. But row-wise Adagrad's first step moves a row by `lr x sqrt(dim)`,
and it is that length which has one best value. The rise over the best rate tried, for FM and DeepFM on MovieLens, `clicks`
and `shop` (the worst of the six):

| Floats | `lr x sqrt(dim)` = 0.06 | 0.085 | **0.125** | 0.175 | 0.25 | The old 0.05 |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | +0.76% | +0.19% | **+0.34%** | +1.25% | +3.28% | |
| 16 | +1.00% | +0.25% | **+0.10%** | +0.72% | +2.38% | +1.22% |
| 64 | +0.98% | +0.52% | **+0.11%** | +0.69% | +1.99% | +5.30% |
| 128 | +1.00% | +0.53% | **+0.07%** | +0.62% | +1.86% | |

**The default is `0.125 / sqrt(dim)`.** On embank itself, with another order of MovieLens, it was within 0.20% of the best
of six rates for both models and widths.

**No rate suits every model, and this one is too low for some.**

| At 16 / 64 floats | Best rate | The default | The old 0.05 |
|---|--:|--:|--:|
| A tower alone, on all four | Mostly 0.2 or more | Up to +1.0% / +0.9% | Up to +0.5% / +0.8% |
| Matrix factorisation on MovieLens | 0.2 / 0.1 | +6.6% / +8.1% | +2.9% / +0.6% |
| FM and DeepFM on Frappe | 0.2 / 0.1 | +25% / +29% | +24% / +14% |
| Matrix factorisation on Frappe | 0.2 / 0.1 | +43% / +61% | +26% / +18% |

These want about six times the default. With two ids in a sample, only one product moves in each step, and Frappe's run
ends before a low rate has left its first plateau. But six times the default costs the click models 7% to 24% at 16 floats, and
twice that rate can double their loss. A table cannot know its model, so the default follows the main job, which is long and
has many ids in a sample. [The tuning guide](../../docs/guide/tuning.md#the-learning-rate) tells the others to raise it.

We did not try a first accumulator above zero. Its right size depends on the loss's scale and on the number of ranks, so it
cannot be a default.

## One local cluster for a job

Under `torchrun` each rank started a cluster of its own, and trained its own rows against shared dense weights. With four
ranks the training loss was 0.0014, and the real loss 0.52.

| Design | Why not |
|---|---|
| Rank 0 starts it and broadcasts the address | `local()` may come before `init_process_group`, and rank 0 may be the first to leave |
| Wait until all ranks have called | It hangs the scripts in which only rank 0 calls `local()` |
| Each rank's n-th call joins the n-th cluster | One extra call in one rank splits the job again, in silence |
| Name the job by its run id and port | The id is "none" by default, and the port can change at a restart |
| **Name it by `torchrun`'s process, and let a supervisor own the cluster** | Chosen |

Each client holds a Unix socket to the supervisor, so a killed rank is counted out by the kernel. The cluster stops with its last
client. Its temporary folder stays until `torchrun` ends, so a late rank or a restarted one finds the tables, as on a real
cluster. The cost is one more small process, and that a loop of `with embank.local()` under `torchrun` sees its earlier tables.
Ranks that pass different paths still get different clusters.

On several hosts, `local()` raises. Under other launchers we cannot tell which processes belong together, so it raises in every
rank but the first, and `embank.torch.Optimizer` checks again in case the process group came later.

## Clients that nobody closes

`atexit` held every client for ever, so each run of a notebook's cell left three processes behind. Now a client closes when it
is collected. In a real Jupyter kernel, three runs of the README's cell leave one cluster. A second `local(path)` in one process
joins the first, where it used to fail because the folder was in use.

A flush that failed at exit left the status 0, so a scheduler took the job for a success. Python ignores exceptions in `atexit`,
and `os._exit` would skip other libraries' clean-up. But Python exits with 120 if it cannot flush a standard stream at the very end,
so we make that flush fail.
