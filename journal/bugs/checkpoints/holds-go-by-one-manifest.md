# Holds went by the latest manifest alone

## Who found it

A model that tested backups and restores. Another found the case after an accepted loss.

## How it showed

A job had saved its own table after the cluster's last checkpoint. Another table was dropped, or a loss accepted, and the next `checkpoint --keep 2` removed that table's only checkpoint.

## The cause

A new checkpoint was compared only with the latest manifest, which was the job's and never had the table.

## The fix

It is compared with all that a restore would draw on. `Checkpoint::in_force` serves both. That also covers another cluster's checkpoints, and old disks.

## What it cost

A checkpoint reads the manifests back to the last whole one.

## The test

`tests/checkpoints/test_holds.py`, the two tests in which a job's save follows a checkpoint.
