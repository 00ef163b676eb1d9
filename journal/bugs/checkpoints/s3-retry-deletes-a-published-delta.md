# One error from S3 made the exporter delete a delta that it had published

## How it showed

S3 stored a delta's index and answered 500. The exporter then removed that delta's parts, and every reader was stuck for good. The
same fault published a checkpoint under two numbers.

## The cause

The library repeated the conditional write, which found the first attempt's file. `Location::publish` took that for another
writer's.

## The fix

When the name is taken, `publish` reads the file, and equal bytes are success. If it cannot tell, it fails and nothing is removed.
A repeated completion of an upload likewise looks for its file. An export that starts a shard again uses new names, so that a late
removal cannot hit them.

## The test

The first two tests in `tests/checkpoints/test_s3_faults.py`.
