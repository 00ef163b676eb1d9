# `--keep` deleted the sound checkpoints and kept those built on a damaged file

## How it showed

One bit of a shared file was flipped. Later checkpoints built on it, and pruning removed the last one that could be restored.

## The cause

A prune checked the files that it kept only for their length. A folder's listing also passed over a file that it could not look
at, so a prune could take a manifest's files for abandoned.

## The fix

Before it removes anything, a prune reads those files of the oldest and the latest kept checkpoint that any removed one does
without. It refuses if one is damaged, and leaves an empty `NAME.damaged` beside it, so that the next checkpoint writes that shard
afresh. A listing fails on any error but a file that has gone.

## What it cost

Reading, through the process that prunes: with `--keep 1` each new file once, and with `--keep N` up to N times, but never more
than two checkpoints' files in one prune.

## The test

The first two tests in `tests/checkpoints/test_nothing_sound_is_lost.py`.
