# A table that the script's constraints give to the dense optimizer trains with SGD at 0.01 once it moves

## Who found it

A model that tested TorchRec.

## How it showed

The script pins its tables with `ParameterConstraints(["data_parallel"], ["dense"])`, and so trains them with its ordinary optimizer, here Adam. It names no fused optimizer. With the five lines those tables get FBGEMM's default, SGD at 0.01, and hardly move. Nothing warns. The constraints' `bounds_check_mode` and `output_dtype`, which TorchRec lets override the sharder's, are dropped in the same way.

## The cause

`_Choosing.shardable_parameters` (python/embank/torchrec/_sharders.py) hides a moved table from the planner, so `fused_settings` (_rules.py) never sees what its plan would have said. It falls back to FBGEMM's defaults even if the script has chosen no fused optimizer at all.

## The fix

The planner's constraints reach the sharder, which refuses those that would change a moved table's results.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
