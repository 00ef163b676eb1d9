# Under Adam, a job that resumes from a save trains the rows at a third to a sixth of the rate

## Who found it

A model that tested TorchRec.

## How it showed

The tables leave Adam's bias correction to the trainer, which counts its backward passes. No save holds that count. A new process starts it at 0 beside moments that are mature, so the rate is multiplied by 0.32, falls to 0.15 and needs over 1,000 steps to get back to 0.8. Nothing warns. (FBGEMM's own checkpoints lack the count too, but `resume` promises the job that saved and went on.)

## The cause

`Rates._passes` (python/embank/torchrec/_steps.py) is in no state dict, and `Rows` has no extra state.

## The fix

embank's own saves hold the count. Without one, as after a save of 0.3, it starts from the table's count of steps.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_matching_rows.py`.
