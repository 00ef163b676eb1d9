# A set stuck when numbers began again

## Who found it

A model that tested serving.

## How it showed

With `--versions 6`, a reader stopped following an emptied URL.

## The cause

It counted its old numbers as a lead over its peer's new ones.

## The fix

Peers compare ids, and wait only for one whose newest version they hold.

## What it cost

Readers of 0.3 send no ids, so upgrade a set together.

## The test

`tests/serving/test_staying_up.py`, `test_a_set_follows_numbers_that_begin_again`.
