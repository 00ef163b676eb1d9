# A restore that said only "timed out" could still replace the table

## How it showed

The coordinator's disk was slow during the last step. The command failed, and a moment later the table was replaced. An outage of
a shard also left the hidden copy in memory.

## The cause

A swap without an answer was reported like any other failure, and no clean-up was tried after a timeout.

## The fix

The hidden tables are removed after every failure. That also settles a swap without an answer: either it is found stored, and the
restore goes on, or it can no longer be. If no coordinator answers that either, the error says that the new tables may be in
place. Imports share all this.

## What it cost

A failure can take some seconds longer while the coordinators are silent.

## The test

The last two tests in `tests/checkpoints/test_beside_others.py`.
