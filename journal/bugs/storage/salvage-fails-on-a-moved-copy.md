# Salvage failed on a sound copy that had come by a move

## Who found it

A model that tested the operator's tools.

## How it showed

It ended with "the scan ended before it began". Release 0.3 had no such bug.

## The cause

Salvage asked whether the log has the scan's last entry. The log of a moved copy begins just after that, and was taken for one that ends too soon.

## The fix

It asks only if the scan spans any entries.

## What it cost

Nothing.

## The test

`tests/cluster/test_salvage.py`, `test_a_copy_that_came_by_a_move_is_salvaged`.
