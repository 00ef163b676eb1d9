# A scheduler parted an unfrozen table from its group

**How it showed.** Found by an independent tester of the stand-in gradients. On PyTorch 2.6, `BaseFinetuning` with `LambdaLR` or warm restarts trained the table at a wrong rate, with no error.
`BackboneFinetuning` with any scheduler raised in mid-run.

**The cause.** A table [follows the group that it was unfrozen with](backbone-table-keeps-its-rate.md) until it is given its own rate. A scheduler's change to the table's group passed for that.

**The fix.** At the start of each epoch the callback tells the optimizer of the `Trainer`'s schedulers. A table goes on following if its rate is the one that a scheduler last gave both it and the group,
or that one of those two kinds gave it from its first rate. Any other rate is still the user's. 
A scheduler that the `Trainer` does not know stays open: an optimizer has no way to its schedulers, and the rates alone do not tell its doing from the user's. The same holds after a resume, until the callback has begun an epoch.
Under those two kinds a backbone of tables alone gets an empty group to follow, and without a dense optimizer its unfreezing raises. Later versions of PyTorch then refuse the added group, as they do for a plain model.

**What it cost.** embank also wraps `BaseFinetuning.on_train_epoch_start`, and reads a scheduler's `_last_lr`.

**The test.** `test_a_scheduler_does_not_part_an_unfrozen_table_from_its_group` in `tests/pytorch/test_frameworks.py`. The one after it is expected to fail.
