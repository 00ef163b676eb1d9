# One false empty listing made a prune remove all old rows

## Who found it

A model that read the code suspected it, and another reproduced it.

## How it showed

An S3 mock answered one listing with no keys. The prune then removed the row files of the only checkpoint, which were over a day old.

## The cause

No manifest seemed to name them, so they passed for abandoned.

## The fix

Under the write lock, a listing that lacks even the lock's file is an error. Versions have no lock, so their prune is told which attempts have failed.

## What it cost

Nothing. A listing that lacks only some files is not noticed.

## The test

`tests/checkpoints/test_false_listings.py`.
