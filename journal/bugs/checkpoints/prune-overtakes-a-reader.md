# The next save's prune took the files that an evaluator was reading

## Who found it

A model that followed the leads of the testers of 0.3.

## How it showed

`Reader(save)` raised `FileMissing` while training went on.

## The cause

Only restores held their checkpoint.

## The fix

A reader holds it too, while it loads. That hold lasts ten minutes and is renewed, so a killed evaluator costs little disk.

## What it cost

One write, one listing and one removal. A reader that may not write has no hold, and can still get the error.

## The test

`tests/checkpoints/test_holds.py`, `test_a_reader_of_a_save_outlasts_the_next_saves_prune`.
