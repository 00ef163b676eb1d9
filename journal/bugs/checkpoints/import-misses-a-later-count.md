# An import missed a later count in its parts' names

## Who found it

A model that tested the latest fixes.

## How it showed

Parts like `rank2part0`, or `rank2-gpu-b-rows-0-16` beside `rank1-big-rows-32-48`, came in their writers' order.

## The cause

A later count was sought only after a separator, and at the same word from the left.

## The fix

Words are also counted from the right, and also begin with a letter after a digit.

## What it cost

Such names are refused if their counts disagree.

## The test

Two more names in `tests/checkpoints/test_import_of_named_parts.py`.
