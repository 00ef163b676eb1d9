# What the fixes cost in speed

A DDP job with `in_backward` [lost about 15%](#after-the-later-fixes). The first fixes cost nothing that `embank bench` can see. It ran `5dff9c7` and `5564f07` in turn, five times each, on a 32-core machine that ran nothing else:

    embank bench --workload clicks --steps 600 --warmup 100 --servers 4 --workers 8 --heldout 10k --hosts 4 --barrier

Figures are medians and ranges, in thousands of samples a second.

| Job | Before | After |
|---|--:|--:|
| Synchronous, as above | 318 (305 to 322) | 319 (299 to 332) |
| One host: `--hosts 1 --barrier` | 429 (379 to 458) | 442 (413 to 452) |
| Free-running: `--hosts 4` | 287 (281 to 298) | 314 (296 to 325) |

The synchronous job had the same digest in all ten runs. The benchmark has no PyTorch, retention, checkpoint or fault, so it says nothing of what
the fixes cost there. Each bug's own entry says what its fix adds.

## After the later fixes

`5dff9c7` and `dab4ee2` in turn, three times each, with the same commands and a DDP job of 16 ranks:

    python benchmarks scoreboard uncapped --rivals none --steps 100 --heldout 8192

| Job | Before | After |
|---|--:|--:|
| Synchronous | 300 (283 to 312) | 311 (298 to 321) |
| One host | 400 (394 to 446) | 426 (413 to 432) |
| Free-running | 249 (232 to 280) | 296 (269 to 304) |
| DDP, with `in_backward` | 176 (140 to 178) | **150 (137 to 151)** |

**The DDP job is probably about 15% slower,** or 8 ms a step. The ranges overlap by one slow run, in which the machine waited longest for its cores.
The likely cause is [the ranks' vote](../bugs/torch/nan-on-one-rank.md) before they push, which was not timed alone.

The synchronous job still has one digest. The DDP job repeats on each build, and its held-out loss went from 0.5361213 to 0.5361357,
which is 0.006% and 0.008% over synchronous training. A smaller job changes at `690a0ac`, with [the corrected `int8` rows](../bugs/jobs/int8-errs-on-a-dominant-column.md),
and gives the same loss without `in_backward`.

## After the testers' finds

`5dff9c7` and `587aa82` in turn, three times each, with the same commands:

| Job | Before | After |
|---|--:|--:|
| Synchronous | 298 (224 to 300) | 301 (296 to 316) |
| One host | 396 (385 to 423) | 416 (413 to 423) |
| Free-running | 266 (237 to 285) | 287 (273 to 314) |
| DDP, with `in_backward` | 169 (164 to 183) | **156 (125 to 173)** |

The DDP job is about 8% slower at the median, with ranges that overlap. Its loss is as above, and the synchronous job has the same digest on both builds.

## After the last fixes

`5dff9c7` and `c075483` in turn, three times each, with the same commands:

| Job | Before | After |
|---|--:|--:|
| Synchronous | 329 (314 to 337) | 322 (317 to 323) |
| One host | 445 (427 to 446) | 442 (420 to 455) |
| Free-running | 287 (285 to 298) | 306 (284 to 328) |
| DDP, with `in_backward` | 176 (158 to 190) | **153 (150 to 162)** |

The DDP job is about 13% slower at the median, with ranges that barely overlap. Both it and the synchronous job repeat on each build, but the builds now give other bits,
since [young rows are sent more finely](../bugs/jobs/young-rows-served-too-coarsely.md). The DDP job's held-out loss is 0.5361442, which is 0.010% over synchronous training, where it was 0.006%.
