# A listing missed both a file and the one that replaced it

A review of 0.5 found it.

## How it showed

On a slow mount, a restore took an old checkpoint for the latest, `resume` found no save, and a prune took the lock of a running checkpoint. A reader that was paused while a pin moved served the version that had been taken back.

## The cause

`Folder::list` passed over a file that had gone by the time that it asked for its size.

## The fix

[A listing keeps a file that has gone](../../design/listings-that-race.md).

## What it cost

A folder's names are read twice, but most callers no longer ask for each file's size.

## The test

`crates/checkpoint/tests/listings.rs`.
