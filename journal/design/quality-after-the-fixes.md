# Did the fixes cost model quality?

Not in any run below. They compare `48cf9bc` (new) with `5dff9c7` (old), both built with `PROFILE=dev`, on four cores of a busy machine. This is a small part of [the gate](../../docs/guide/tuning.md).

## What the fixes touch

| Fix | Lines of the gate |
|---|---|
| Held gradients step at their own rates, and a new job at its own | Every "warm-up" and "decay" line |
| A free-running host's timer rows go in its next part | Every "free" line |
| A solo Adagrad on a lossy wire, and a solo Adam, send their moves | None, so lines were made up for them |
| Leases after a drain, rounding under a late `min_count`, leases under `ttl` or `max_rows` | None: no line drains before its end, or has retention |
| Adam under `step_all_rows`, and a second update in a step | None |

## Figures

The rise in held-out log loss over synchronous training in one process, with its upper 95% limit. Seeds count from 0, and no run was repeated or left out.
Rates were fixed, and not searched for. The first four are lines of the gate. The others are shorter, or not in it.

| Line | Rate | Pairs | Old | New | Saving, old and new | Old and new digests |
|---|--:|--:|--:|--:|--:|---|
| shop, 8 hosts | 0.04 | 6 (old: 3) | -0.011% (-0.005%) | -0.012% (-0.010%) | 1.15, 1.15 | equal |
| shop, free, 8 hosts | 0.04 | 6 | +0.025% (+0.040%) | +0.025% (+0.042%) | 1.08, 1.07 | not repeatable |
| rides, decay, 8 hosts | 0.05 | 4 | +0.005% (+0.013%) | +0.005% (+0.012%) | 1.07, 1.07 | not compared |
| tutor, decay, 8 hosts | 0.05 | 4 | +0.034% (+0.041%) | +0.036% (+0.042%) | 1.04, 1.04 | not compared |
| shop 1M, decay, 8 hosts | 0.0566 | 3 | -0.001% (+0.001%) | -0.001% (+0.001%) | 1.01, 1.01 | differ, as intended |
| shop 1M, `--min-count 2`, 8 hosts | 0.04 | 3 | +0.012% (+0.027%) | +0.012% (+0.027%) | 1.03, 1.03 | equal |
| shop 1M, Adam, 8 hosts | 0.003 | 3 | +0.001% (+0.006%) | +0.001% (+0.006%) | 1.00, 1.00 | equal |
| clicks 2M, `--warmup 75%`, 8 hosts | 0.04 | 3 | -0.019% (-0.010%) | -0.019% (-0.010%) | 1.12, 1.12 | equal |
| shop 1M, solo Adagrad, `compact` | 0.05 | 3 | 0.000% (+0.001%) | 0.000% (+0.001%) | 2.53, 2.51 | differ |
| shop 1M, solo Adagrad, `int8` | 0.05 | 3 | 0.000% (+0.002%) | 0.000% (0.000%) | 2.54, 2.53 | differ |
| shop 1M, solo Adam | 0.003 | 3 | 0.000% (0.000%) | 0.000% (0.000%) | 2.49, 2.48 | differ |

- Every rise is within the gate's limits. `shop, 8 hosts` still saves under the 1.2 that the gate asks, as it did before.
- **Repeatable.** With seed 0 the new code gave the same digest on one core as on four: for `shop, 8 hosts` (`af4ebf1c794ae7eb`, as the old code), for `min_count` and for the decay.
- The old code passes the solo Adagrad lines too, since this model has no ReLU or dropout. They show that [that fix](../bugs/jobs/lossy-wire-blew-up-adagrad.md) costs nothing here, and not that it works.

## Commands

    make bench CASE=quality PROFILE=dev ARGS="'^(tutor|rides), decay' --keep-rates --seeds 4"

The rest were single runs, with the flags that the gate uses:

    embank bench --json --dim 16 --cache-bytes 512MiB --servers 1 --shards 2 --durability memory \
        --workload shop --samples 4M --workers 8 --batch 512 --lr 0.04 --seed 0 --barrier

The table gives what differs. Solo lines have `--workers 1 --batch 1024`, and `clicks` has `--batch 1024`. The free line has `UNEVEN` of `benchmarks/quality.py` in place of `--barrier`.
Their references came from the old build, with `--peer synchronous` in place of `--barrier`, `--wire` and `--min-count`.

## Not run

- Real data (MovieLens, Frappe), and so every DeepFM line and anything through PyTorch. Lines of 64 or 500 hosts, `clicks` at its full length or free, the default rate, and a release build.
- Any warm-up line, and `search` and `news`. Warm-up and decay on `shop`, `search` and `news` passed with 3 seeds when the fix to held gradients was made, but were not repeated on this commit.
- The cost in quality of a drain in mid-run, a late `min_count`, `ttl`, `max_rows`, `step_all_rows`, or two updates in a step.

## Corrected `int8` rows

Later, `int8` lookups [got corrections](../bugs/jobs/int8-errs-on-a-dominant-column.md). These runs compare `3db7a96` (old) with `788aaab` (new), on `shop` with 1M samples and `--wire int8`,
with the flags above and seeds 0 to 2. The gate itself has no `int8` line. The figures are means.

| Line | Rate | Rise, old | Rise, new | Bytes a sample, old and new |
|---|--:|--:|--:|--:|
| solo Adagrad, 16 floats | 0.05 | 0.000% | 0.000% | 122, 122 |
| solo Adagrad, 64 floats | 0.05 | 0.000% | 0.000% | 347, 355 |
| 8 hosts, 16 floats | 0.04 | -0.007% | -0.006% | 435, 477 |
| 8 hosts, 64 floats | 0.04 | +0.012% | +0.012% | 1,002, 1,231 |
