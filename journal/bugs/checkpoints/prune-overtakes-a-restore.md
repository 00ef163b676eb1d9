# A slow prune took the checkpoint that was being restored

## Who found it

A model that tested backups and restores.

## How it showed

S3 was slow to remove a manifest. A restore held that checkpoint and began to load it, and the prune then removed its rows.

## The cause

The prune read the holds only before it removed manifests.

## The fix

A restore adds its hold and then looks for the manifest. A prune removes manifests and then reads the holds again, and puts back each that is held. One of the two must see the other.

Having the restore wait for the location's lock was the other option. A checkpoint can keep that lock for hours, and a restore need not have the right to take it.

## What it cost

One more listing for each prune and each restore. A prune that is killed between its two steps leaves the rows without their manifest, so that restore can finish but not be repeated.

## The test

`tests/checkpoints/test_holds.py`, `test_a_prune_spares_a_checkpoint_whose_restore_began_during_its_first_removal`.
