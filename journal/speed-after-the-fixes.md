# What the fixes cost in speed

Nothing that this benchmark can see. It ran `5dff9c7` and `5564f07` in turn, five times each, on a 32-core machine that ran nothing else:

    embank bench --workload clicks --steps 600 --warmup 100 --servers 4 --workers 8 --heldout 10k --hosts 4 --barrier

Figures are medians and ranges, in thousands of samples a second.

| Job | Before | After |
|---|--:|--:|
| Synchronous, as above | 318 (305 to 322) | 319 (299 to 332) |
| One host: `--hosts 1 --barrier` | 429 (379 to 458) | 442 (413 to 452) |
| Free-running: `--hosts 4` | 287 (281 to 298) | 314 (296 to 325) |

The synchronous job had the same digest in all ten runs. The benchmark has no PyTorch, retention, checkpoint or fault, so it says nothing of what
the fixes cost there. Each bug's own entry says what its fix adds.
