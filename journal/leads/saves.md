# Leads about saves and TorchRec

Models that tested 0.3 left these without a script.

| Lead | Outcome |
|---|---|
| A paused job wakes and replaces its successor's saves | Reproduced and [fixed](../bugs/torch/woken-job-replaces-its-successors-saves.md) |
| A thawed rank 0 finishes an old dense save on top of a newer one | The same fix. A save that had its number before the pause removes only lower ones |
| A wholly frozen model rolls production back | Fixed earlier: `test_a_frozen_model_does_not_roll_the_job_back_whose_save_it_reads` |
| A roll-back from a read-only folder raises after the restore | Fixed earlier: `note_roll_back` only logs that. Read, not run |
| `examples/train.py` misses a full save after a skip, lacks `trains`, or does not save after a change of ranks | All fixed earlier. Read, not run |
| An old `Save` names another save | [Fixed earlier](../bugs/torch/old-save-object-names-another.md) |
| `steps_ahead` is 110 too high if tables take turns | Not reproduced. After 2,000 steps on three tables of one host it was 2,003 in turn, and 2,012 at random |
| A save's folder is full | Not reproduced, with a limit on the size of files. The save raised `FileError`, and the earlier one rolled back |
| Dense state above 2 GB | Not reproduced: 2.2 GB were saved and resumed on one rank. Not tried on several |
| ZeRO, and disks that lose unsynced writes | Not tried again. Each has an earlier entry in `bugs/torch` |
| After a roll-back that the workers' token is denied, a step raises `RowsMismatch` | Reproduced, and no bug. The dense state has loaded and the rows have not, so the error is right. A resume with `"keep going"` then works |
| TorchRec's delta tracker leaves the moved tables out | Reproduced and [refused](../bugs/torch/delta-tracker-leaves-tables-out.md) |
| After `import_from`, a load of embank's checkpoint is not noticed | Reproduced and [fixed](../bugs/torch/kill-between-torchrecs-two-saves.md) |
| `restore` goes back to an older save in an export's folder, and the load raises | The same fix |
| `export_to` a model with the other Adagrad raises after it has changed weights | Reproduced and [fixed](../bugs/torch/export-to-the-other-adagrad.md) |
| `cpu()` leaves the moved tables' entries live | Reproduced with the `meta` device for a GPU, and [fixed](../bugs/torch/state-dict-on-the-host-follows-training.md) |
| The last backward pass's error is never raised | Reproduced and [fixed](../bugs/torch/last-pass-fails-in-silence.md) |
| Ids that change in place under `inference_mode` | Fixed earlier: such ids on a GPU are parsed again. Read, not run |
| `torch.compile` with `eager`, `shard_modules`, `save_param_groups`, and the pipelines that need a GPU | Not tried. They were reported as errors or as not compared, and not as losses or wrong answers |

## Known issues of 0.3

| Issue | Outcome |
|---|---|
| A moved model that takes `values()` whole gets shuffled columns | [Refused earlier](../bugs/torch/moved-torchrec-model-gets-shuffled-columns.md). It only warns if a checkpoint of several ranks probably has the same order |
| `"keep going"` may repeat two batches, and `steps_ahead` may be about 64 too high | Left as stated. A dead host cannot say which of its last steps it had sent, so one mode errs each way |
| A restart returns to an abandoned save | [Fixed earlier](../bugs/torch/restart-returns-to-an-abandoned-save.md) |
| Only the log tells of a background save's failure | [Fixed earlier](../bugs/torch/failed-background-save-exited-with-0.md). That such a save may fail is a stated limit |
| `"skip ahead"` raises for tables that a whole restore has spared | [Fixed earlier](../bugs/checkpoints/whole-restore-forked-spared-tables.md) |
| A killed save leaves a draft | Reproduced with planted drafts, and [fixed](../bugs/torch/killed-save-leaves-a-draft.md) |
| The workers' token writes anywhere under the root | [Fixed earlier](../bugs/cluster/workers-token-writes-among-backups.md) |
| Trainers that `convert` or roll back need the operator's token | Not fixed. Both replace a table's rows. A token for only some tables would be a new feature. `convert` could overwrite a new table with the workers' token, but a kill would then leave half of the rows, and the documents promise that this token cannot convert |
