# The best model so far

torch-rechub and FuxiCTR keep a `state_dict()` at their best epoch, and load it when training ends. It held only a fingerprint of each table, so
those runs ended in `RowsMismatch`, when the best rows were already gone. Now a small converted table's rows are in the dictionary, under the module's own key.

## Putting rows back

| Option | Outcome |
|---|---|
| Import the table anew | It needs the operator's token, starts the versions and the optimizer's state again, and replaces the table under a running job |
| Push the difference as a gradient | Only SGD could apply it, and only to rounding |
| A control call to each primary | Those are retried blindly. A late duplicate could land after training had gone on |
| **A push that carries values** | Chosen. The writer's sequence makes it exactly once, and orders it after the host's own gradients |

The first three were only reasoned about. An overwritten row counts as one update and one version, so the books that check every run still balance. The table's clock jumps past the read bound,
as for a removal, so a stranger's copies are checked too. The optimizer's state stays, as it does when PyTorch loads a model.

In a job the ranks drain, meet, overwrite and meet again. One rank writes, and the others only drop their copies and forget the clock, or they would take its jump for a stranger's writes.
Before there is a job, nothing is collective, since many programs load on rank 0 alone and a barrier would hang them.

**Only the rows that differ are written.** Lightning loads its state dict just after `restore_tables`. Writing all rows would then raise every version, and
versions seed the compact wire's rounding, so the resumed job would lose its bits. It would also round the table of a bfloat16 model, and store every row of one from the `meta` device.

`embank.torch.save` still writes fingerprints, because its checkpoint has the rows. A deep copy shares the original's rows, so it refuses to load others.

[The runs of the two libraries](weight-decay.md#the-libraries-own-loops) now end, and score exactly their best epoch's AUC. A state of 400 tables with 1,000 rows each took 0.2 to 0.4 s to
take and about 2 s to load, on an overloaded machine.

## What stays silent

Rows beyond `num_embeddings` are neither saved nor put back. A tensor in the dictionary is a snapshot, so writing to it does not reach the rows. It could raise,
as `weight.data` does, but `torch.distributed.checkpoint` loads by writing to it.
