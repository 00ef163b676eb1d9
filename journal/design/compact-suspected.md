# Was `compact` to blame for two bad runs?

**The problem.** With 880 free-running workers, shared caches and no warm-up, two short runs on the `compact` wire ended with a log loss 1.6% and 3.7%
above `int8` runs of about the same length. The wire might harm a young table that very many workers push to at once.

**The answer, at the size that we could try, is no.** Such a job differs from its own repeat by as much, and with timing taken out the wires agree to 0.01%.

## The runs

All are of `9f143e4`, on 8 cores of a busy machine, with equal steps and paired seeds. Every run's updates added up.

    embank bench --workload standin --rows 2M --servers 1 --shards 4 --heldout 200k --cache-bytes 32MiB \
        --workers 880 --hosts 110 --batch 32 --steps 30 --wire compact --seed 0 --json

The cells are the rise in held-out log loss over the `int8` run of the same seed: the mean, its standard error, and the range.

| Job | Seeds | `compact` | `f32` | `int8` once more |
|---|--:|--:|--:|--:|
| As above, free-running | 10 | -1.0% (0.7), -6.6% to +0.4% | +1.9% (0.9), -1.6% to +7.3% | +0.3% (1.3), -1.9% to +3.9%, on 4 seeds |
| With `--barrier` | 3 | -0.02% (0.17), -0.4% to +0.2% | -0.3% (0.3), -0.7% to +0.2% | |
| One host with the same joint batch: `--workers 8 --hosts 1 --batch 3520 --barrier` | 3 | +0.002% (0.001) | -0.001% (0.001) | |
| Free-running, with `--warmup-rounds 15` | 3 | -2% (5), -12% to +4% | -10% (4), -16% to -2% | |

- **Timing alone gives gaps of the size that was seen.** The same command, run twice, differed by 3.9%. The exact `f32` wire came out *worst* of the three when running freely.
- **`compact` was never more than 0.4% behind `int8`** in ten free-running pairs.
- **With one host nothing races,** so only the wire is left, and it costs 0.002%.
- **We expected a short warm-up to calm the runs, and it did the opposite.** Their losses ran from 0.55 to 0.67, against 0.50 to 0.58 without it. `f32` was ahead of `int8` in all three, but its own
  runs spread over 9%, so that line shows nothing about the wire. We did not find the cause. The advice is 60 rounds, which these runs are too short for.

## What this does not show

The batch of 32 is far smaller than a real job's, the table has 2 million rows, and there is one server and no network. The free-running line could hide a cost of a few tenths of a percent.
To compare wires, use a job that has no races. One pair of free-running runs says nothing.
