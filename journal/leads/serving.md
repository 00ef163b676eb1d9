# Leads about backups, imports and serving

| Lead | Outcome |
|---|---|
| `Reader(save)` takes no hold | Reproduced and [fixed](../bugs/checkpoints/prune-overtakes-a-reader.md) |
| The write lock has no deadline | Reproduced and [fixed](../bugs/checkpoints/lock-has-no-deadline.md) |
| Drafts stay, a restore finds no checkpoint among saves, a full cluster shows as healthy | [Fixed](../bugs/checkpoints/misleading-reports-and-drafts.md) |
| A checkpoint beside a roll-back lacks candidates | Not reproduced. Of 60 taken during a loop of roll-backs, each restored all 199,000 |
| `rows-*.json` has no checksum | [Fixed earlier](../bugs/checkpoints/parts-index-has-no-checksum.md) |
| Ids added again after a restart keep their first values | [Fixed earlier](../bugs/checkpoints/import-keeps-a-dead-ranks-values.md) |
| Salvage is silent about a log that is cut short, and drops a log for one bit | Fixed earlier: [the end](../bugs/storage/salvage-misses-the-logs-end.md), [the bit](../bugs/storage/salvage-deletes-log-files.md) |
| A reader stays on a save | [Fixed earlier](../bugs/checkpoints/reader-stays-on-an-export.md) |
| A prune after a false empty listing | [Fixed earlier](../bugs/checkpoints/empty-listing-prunes-all-rows.md) |
| A lower `keep` frees no full volume | [Fixed earlier](../bugs/checkpoints/full-volume-stops-versions.md) |
| `restore --storage int16` keeps the moment | Reproduced and [fixed](../bugs/checkpoints/rounded-restore-keeps-the-moment.md) |
| A first version is never stale; a reader's hold stalls; another user cannot prune | Reproduced and fixed: [stale](../bugs/checkpoints/first-version-is-never-stale.md), [hold](../bugs/checkpoints/readers-hold-stalls-it.md), [prune](../bugs/checkpoints/servers-folder-cannot-be-pruned.md) |
| `Reader(folder)` ignores a roll-back on another cluster | Reproduced, and now stated. It gives the later save's rows until the job saves again. A replaced cluster and [an experiment beside a live job](../bugs/torch/roll-back-elsewhere-deletes-a-save.md) make the same calls and leave the same mark, and a reader has no cluster. To heed the mark, or to raise, would let an experiment disturb production's evaluators |
| `_MAY_NOT_WRITE` matches an error's text | Read and left. Both texts come from the same build and no locale changes them, so only a path that contains one could mislead it |
| A killed restore holds its checkpoint for a day | Stated limit. That is what lets it be repeated |
| A killed server leaves multipart uploads | Stated limit, not tried. The S3 library has no call that lists them, and the guide asks for a lifecycle rule |
| `--tensor` takes the `ids` of another matrix | Stated limit, not tried. Two matrices may well share their ids |
| Salvage fails on a damaged manifest | Read in the code and left. It is an error, and changes nothing |
| A reader's memory under large answers, a reader slower than its files live, readers of different URLs, `top` under `in_backward` | Not tried. None would lose or falsify a row |
