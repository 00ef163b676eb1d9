# Under row-wise Adagrad, an original script that shards a table by columns cannot load `rows.exporting()`'s files

## Who found it

A model that tested TorchRec.

## How it showed

The job comes from TorchRec by `rows.restore`, and goes back by `dcp.save` inside `exporting()`, which succeeds. TorchRec keeps a sum for each row and column shard, so its load raises "Size mismatch". The documents name this case only for imports. `export_to` handles it.

## The cause

`_shape` and `Exported.tensor` (python/embank/torchrec/_moving.py) always write one sum for each row, and `exporting` can be told of no plan.

## The fix

`exporting(column_shards=)` writes the sums once for each shard. An export cannot know the loading script's plan, so it is told.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_plans.py`.
