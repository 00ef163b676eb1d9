# A restore that the servers read themselves never timed out

## How it showed

A backup died during `restore --timeout 3`, and the command waited without a word.

## The cause

The server answered "working" for as long as its job lived, and each answer started the timeout anew.

## The fix

The server commits an empty entry before each such answer. So the call times out just when its shard cannot commit, however slow the files are to read.

## What it cost

Up to ten empty log entries a second on each shard, during a restore.

## The test

The two tests of a direct restore in `tests/checkpoints/test_beside_others.py`.
