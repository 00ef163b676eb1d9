# `rows.restore` counted `steps_ahead` from another save than the script's checkpoint

## Who found it

A model that tested the fixes of TorchRec.

## How it showed

After a kill between the two saves it gave 0 for 10.

## The cause

The matching save was resumed only at the next use, and that result was dropped.

## The fix

A restore after the load takes the matching save at once. In the other order, the next use raises if the count was wrong.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_matching_rows.py`.
