# `prefetch` trained on batches that the loader had overwritten

## How it showed

With a loader that refills one buffer, the first batches were skipped and the last was repeated.

## The cause

The check compared only the first module's ids, and often a copy of them.

## The fix

All of a batch's arrays and containers are compared before it is yielded (`_untouched.py`). Of over 65,536 values a sample is
compared, and of a tensor on a GPU the version.

## What it cost

Two copies of each batch's integers and small arrays.

## The test

`test_a_loader_that_refills_anything_is_refused_before_a_wrong_batch` in `tests/pytorch/test_prefetch.py`.

## What the fix missed at first

Batches that share a part are looked at afresh after each step, which forgave what the loader had done to them before it. They
are now checked first. `test_a_part_that_all_batches_share_does_not_hide_an_overwritten_one` shows it. A loop that writes to
memory of which a waiting batch is a view raises too, since that looks just like a loader's thread that refills its buffers.

In 0.5 copies replaced this check and its tests: see [the design note](../../design/prefetch-is-told.md).
