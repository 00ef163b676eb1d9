# What the new rules and the new PyTorch layer cost in speed

## The problem

After the core got watermarks, generations and whole rows, and the PyTorch layer was rebuilt, the scoreboard's
`equal-1000` looked a quarter slower. A step took 42.0, 35.7 and 38.2 ms at `ab2880d4`, and 50.6, 47.0 and 47.4 ms at
`6048b5c4`. The loss and the bytes were the same, and busy cores fell from 10.5 to 9.4.

All times here are from a 32-core virtual machine that ran nothing else, with the two commits taken in turn. Every run
is shown.

    python benchmarks scoreboard equal-1000 --seeds 11 --steps 140 --heldout 16384

## Where the time went

The scoreboard gives the mean of 70 steps, which is under three seconds. A copy of the job that timed every part of
every step showed that the ordinary step had not changed:

| ms | `ab2880d4` | The new layer on its core | `3b197737` | The same after `gc.freeze()` |
|---|--:|--:|--:|--:|
| Median step | 38.8, 37.6, 40.2 | 38.7, 45.1, 38.7 | 36.9, 34.9, 39.6 | 38.8, 39.4, 40.2 |
| Mean step | 43.1, 38.2, 40.3 | 39.2, 45.7, 38.7 | 39.8, 38.8, 42.7 | 39.2, 39.2, 40.6 |
| Slowest step | 151, 51, 49 | 89, 59, 46 | **226, 280, 266** | 48, 48, 52 |
| Median wait for the vote | 8.9, 7.9, 7.6 | 7.7, 10.1, 7.8 | 7.6, 7.2, 7.0 | 8.3, 7.8, 8.8 |
| Median lookup | 2.2, 2.7, 3.5 | 3.6, 4.5, 3.3 | 3.4, 3.0, 3.9 | 3.7, 3.7, 3.8 |

The slowest step of `3b197737` was always step 92. There Python's garbage collector made a full collection, which takes
180 to 250 ms in a process that has imported PyTorch. All ranks wait for one that collects, so each step in which any
does adds 3 ms to the mean of 70.

A step leaves no garbage, so why was there a collection? Python 3.11 collects when it has allocated 700 more containers
than it has freed. `tuple(iterator)` allocates a tuple of ten and shrinks it. When that is freed, it goes to the free
list of another size, which does not count as freeing. `key_of` did that twice a step, at `ab2880d4` too. About one
collection in 130 may be a full one, and which one depends on all that the process has allocated since it began.

A logger of collections that was added as the training loop began confirmed this for `6048b5c4`. It took 58.8, 48.0 and
48.9 ms. In each run six ranks made a full collection at once, and the other two just afterwards. Those two pauses
added 12, 6 and 8 ms to the mean. The machine was also slower that time: free rows took 24.5 to 28.6 ms, and not 23.
With the logger added as Python started, which shifts the count, the same commit made no full collection, and took 41.2,
35.3 and 37.0 ms.

## The one change, and what it gains alone

`key_of` now makes its tuple from a list.

| | Before | After | Free rows, or all-to-all |
|---|--:|--:|--:|
| Rise of the collector's count in a step | 3 | 1 | 1 |
| Steps between two collections | 230 | 700 | 700 |
| Step in ms, in runs with no full collection | 41.2, 35.3, 37.0 | 37.2, 35.5, 37.7 | |

So it makes no step quicker. It makes embank no more likely than its rivals to meet a collection in a short run. Any
contender still can, in every run of one commit, since the count is repeatable. If a short run seems to have lost a
multiple of 3 ms, look at its slowest steps first.

Two other options were not taken:

- **Collecting or freezing inside embank,** when the optimizer is made. The collector belongs to the user's program, and
  a long job would gain nothing: it would only move a pause out of a benchmark's sight.
- **`gc.collect()` before the benchmark's clock starts,** for every contender. That would remove the chance altogether,
  but the job had to stay as it was for this comparison.

## The scoreboard afterwards

    python benchmarks scoreboard equal-250 equal-1000 exact --seeds 11 --steps 140 --heldout 16384

| Line | Commit | Thousand samples/s | Step, ms | Speed over all-to-all's | Over free rows' |
|---|---|--:|--:|--:|--:|
| `equal-250` | `ab2880d4` | 95, 109, 109 | 43.1, 37.7, 37.4 | 1.49, 1.66, 1.64 | 0.62, 0.72, 0.72 |
| | `dd5daf29` | 110, 102, 114 | 37.1, 40.2, 35.9 | 1.61, 1.55, 1.73 | 0.69, 0.63, 0.71 |
| `equal-1000` | `ab2880d4` | 96, 114, 115 | 42.6, 36.0, 35.6 | 1.01, 0.97, 0.95 | 0.58, 0.63, 0.62 |
| | `dd5daf29` | 120, 119, 113 | 34.1, 34.5, 36.3 | 0.94, 1.06, 0.91 | 0.66, 0.67, 0.59 |
| `exact` | `ab2880d4` | 53, 61, 61 | 154.3, 134.3, 134.8 | 0.60, 0.66, 0.67 | 0.23, 0.23, 0.23 |
| | `dd5daf29` | 59, 60, 59 | 138.4, 136.8, 138.1 | 0.65, 0.67, 0.68 | 0.23, 0.22, 0.23 |

Every run's loss is 0.003% below synchronous training's, and the same in both commits: 0.5222924, or 0.509498 for
`exact`. The machine was slower for the rivals too in the first run of `ab2880d4`. Against the other two, `exact` is
about 2% slower, which was not looked into. The other lines have not changed beyond the noise.

## Wrong guesses

- That the push and its vote no longer overlapped DDP's all-reduce. The vote and the backward pass take as long as before.
- That dividing the gradient by the number of ranks, which now makes a copy, or keeping `.grad` until the next pass, cost
  page faults. A rank has 1,000 to 3,300 a step in both commits.
- That watermarks and generations cost round trips. The native job makes 11,650 to 11,680 requests, and made 11,648 to 11,680.

## The other interfaces

| | `ab2880d4` | `3b197737` |
|---|--:|--:|
| Converted model over the original, 26 tables | 1.10, 1.10, 1.09 | 1.07, 1.07, 1.06 |
| The same, 400 tables | 1.25, 1.33, 1.30 | 1.19, 1.24, 1.13 |
| Synchronous job: thousand samples/s | 466, 484, 508 | 503, 496, 502 |
| Its median wait, ms | 17.2, 16.6, 16.6 | 16.3, 16.5, 16.3 |
| Its p99 wait, ms | 37.5, 32.4, 24.1 | 23.3, 23.2, 23.3 |
| Its hosts' CPU, ns an id | 336, 334, 338 | 338, 334, 353 |
| Solo host: thousand samples/s | 309, 309, 326 | 308, 330, 321 |
| Its median wait, ms | 9.9, 10.3, 8.8 | 10.6, 9.6, 9.5 |
| Its p99 wait, ms | 57.0, 14.6, 19.5 | 28.1, 15.8, 16.8 |
| Its CPU, ns an id | 264, 270, 256 | **281, 280, 276** |

The solo host takes 6% more CPU, which does not show in its speed. The likely cause is that it encodes a row twice: whole,
and as the merged update that it needs if the whole row is refused. That was left as it is.

    python benchmarks convert --steps 6
    python benchmarks convert --tables 400 --steps 2
    embank bench --workload clicks --batch 2048 --steps 120 --seed 12 --servers 4 --workers 8 --hosts 2 --barrier \
        --no-labels --step-ms 10 --warmup 50% --json --data /dev/shm --no-memory-check

The solo host is the last command with `--workers 4 --hosts 1`.
