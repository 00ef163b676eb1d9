# A reader that was cut off from its store was not stale

A review of 0.5 found it.

## How it showed

With expired credentials, or a folder that had gone, `is_stale` stayed 0. For a pinned reader it did so for ever.

## The cause

A failed listing set no flag, and a missing folder passed for an empty one.

## The fix

A reader is stale while it cannot list its location, or finds no version where it has loaded one. It keeps its pin meanwhile.

## What it cost

Nothing.

## The test

`tests/serving/test_cut_off.py`.
