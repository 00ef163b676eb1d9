# `accept-loss` could not be repeated after it had ended half-way

## Who found it

A model that tested the operator's tools.

## How it showed

It accepted some shards and asked for `--without`. The repeat failed at the first of those, and left the rest lost.

## The cause

It ended at the first shard that was not lost.

## The fix

It passes over such shards. It still fails if one of them is not serving, or if it has accepted none.

## What it cost

A mistyped id of a sound shard, among lost ones, is named but no longer fails the command.

## The test

`tests/checkpoints/test_accepted_loss.py`, its last test.
